package org.signonce.testkit.terminal;

/** A terminal with its own connections and client state. */
interface SeparateTerminal extends LoadTerminal {
    /** Opens the connections that the terminal keeps before its first tap, then runs {@code onFinished}. */
    void connect(Runnable onFinished);

    /** Closes every connection, as a network failure would. Requests in flight fail. */
    void closeConnections();

    int countConnections();

    /** Counts the HTTP connections beyond the first to each gateway. */
    default int countExtraHttpConnections() {
        return 0;
    }

    int countPendingReversals();
}
