package org.signonce.testkit.terminal;

import java.util.random.RandomGenerator;

/** The terminals of one load thread, addressed by index. Terminals {@code 2i} and {@code 2i + 1} have one merchant. */
public interface TerminalPool {
    /** Returns the terminal of a new purchase. {@code burstIndex} is negative outside a burst. */
    int drawTerminalIndex(int burstIndex, RandomGenerator random);

    /** Returns the other terminal of the same merchant, or {@code index} itself if there is none. */
    int findOtherTerminalIndex(int index);

    LoadTerminal getTerminal(int index);

    int getMerchantIndex(int terminalIndex);

    /** Returns the host that sends what no terminal does: transfers between wallets, refunds and duplicates. */
    SharedHost getSharedHost();

    /** Opens the connections that terminals keep before their first tap, then runs {@code onFinished}. */
    void connect(Runnable onFinished);

    /** Closes the connections of {@code share} of the terminals, which then all connect at once. */
    void reconnect(double share);

    int countConnections();

    /** Counts the HTTP connections beyond each terminal's first to each gateway. */
    default int countExtraHttpConnections() {
        return 0;
    }

    int countPendingReversals();
}
