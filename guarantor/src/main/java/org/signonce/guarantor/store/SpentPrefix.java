package org.signonce.guarantor.store;

/** The ledger has consumed the coins {@code [0, end)} of {@code lock}. */
public record SpentPrefix(LockKey lock, long end) {}
