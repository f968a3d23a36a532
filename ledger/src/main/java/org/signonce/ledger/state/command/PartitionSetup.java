package org.signonce.ledger.state.command;

import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.crypto.SigningKey;

/** The fixed parameters of one partition's state machine. The {@code hashSeed} affects neither a decision nor the history. */
public record PartitionSetup(LedgerRouting routing, int partition, SigningKey ledgerKey, long hashSeed) {}
