// The JSON of Snapshot.java and PaymentPath.java. The server omits a null field or sends it as null.

type Health = "ok" | "degraded" | "failed" | "unknown";

type ApiAnswer = { body: unknown } | { error: { code: string; message: string } };

interface Snapshot {
  network_id: string;
  verdict: Health;
  problems: Problem[];
  incidents: Incident[];
  double_spend_count: number;
  samples: Sample[];
  committees: CommitteeView[];
  operators: OperatorView[];
  nodes: NodeView[];
  ledger?: LedgerView | null;
  evidence_count: number;
  evidence: EvidenceView[];
  payments: { spend_id: string; amount: string }[];
}

interface Problem {
  subject: string;
  health: Health;
  message: string;
}

interface Incident {
  problem: Problem;
  start_millis: number;
  end_millis?: number | null;
}

interface Sample {
  time_millis: number;
  gateways?: GatewayRates | null;
  settlement_lag_seconds?: number | null;
}

interface GatewayRates {
  accepted_per_second: number;
  conflicts_per_second: number;
  failed_per_second: number;
  backlog_age_seconds: number;
  p50_millis?: number | null;
  p99_millis?: number | null;
}

interface NodeView {
  name: string;
  role: "guarantor" | "ledger" | "gateway" | "watchtower";
  organization: string;
  health: Health;
  state: string;
}

interface CommitteeView {
  id: number;
  threshold: number;
  signing_count: number;
  state: "active" | "retired" | "below_floor" | "underbonded";
  health: Health;
  members: { name: string; health: Health; state: string }[];
}

interface OperatorView {
  name: string;
  health: Health;
  state: string;
  shards: ShardView[];
  operations: OperationView[];
}

interface ShardView {
  start: string;
  epoch: number;
  health: Health;
  state: string;
  members: string[];
  locks: number;
  votes_per_second: number;
}

interface OperationView {
  id: string;
  kind: string;
  range: string;
  health: Health;
  state: string;
  detail: string;
  copied_locks: number;
  pause_millis: number;
}

interface LedgerView {
  sealed_height: number;
  confirmed_height: number;
  certificate_count: number;
  live_lock_count: number;
}

interface EvidenceView {
  operator: string;
  owner: string;
  spend_ids: string[];
}

interface PaymentPath {
  spend_id: string;
  owner: string;
  payee: string;
  amount: string;
  terminal_id: string;
  inputs: { lock_id: string; start: string; end: string }[];
  committee_id: number;
  threshold: number;
  votes: { operator: string; voted: boolean }[];
  outcome?: string | null;
  settlement: {
    confirmed_height: number;
    reversed: boolean;
    lock_paid_amount: string;
    bond_paid_amount: string;
    outstanding_amount: string;
    returned_amount: string;
    refunded_amount: string;
    refund_owed_amount: string;
  };
  height?: number | null;
  other_spend_ids: string[];
}
