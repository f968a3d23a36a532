package org.signonce.ed25519;

/** Receives the x coordinates that a verification has computed, which spare the next verifier two square roots. */
@FunctionalInterface
public interface HintConsumer {
    void acceptHint(int entryIndex, Encoding keyX, Encoding commitmentX);
}
