// The JSON of Snapshot.java and PaymentPath.java. The server omits a null field or sends it as null.

type Health = "ok" | "degraded" | "failed" | "unknown";

interface Snapshot {
  network_id: string;
  samples: Sample[];
  committees: CommitteeView[];
  operators: OperatorView[];
  nodes: NodeView[];
  ledger?: LedgerView | null;
  evidence_count: number;
  evidence: EvidenceView[];
  payments: PaymentPath[];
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
  conflict_count: number;
  backlog_age_seconds: number;
  p50_millis?: number | null;
  p99_millis?: number | null;
}

interface NodeView {
  name: string;
  role: "guarantor" | "ledger" | "gateway" | "watchtower";
  organization: string;
  health: Health;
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
  error?: string | null;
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
  first_spend_id: string;
  second_spend_id: string;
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
  partition: number;
  outcome: string;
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
  height: number;
  batch_hash: string;
}
