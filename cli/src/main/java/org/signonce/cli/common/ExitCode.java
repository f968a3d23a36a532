package org.signonce.cli.common;

/** The exit codes of every command. */
public final class ExitCode {
    public static final int OK = 0;
    /** An unexpected error. */
    public static final int ERROR = 1;
    /** An invalid argument or input file. */
    public static final int USAGE = 2;
    /** A node or cluster is unreachable, not ready or did not answer in time. A retry may succeed. */
    public static final int UNAVAILABLE = 3;
    /** The network refused the operation. */
    public static final int REFUSED = 4;
    /** A check found a violated promise or invalid evidence. */
    public static final int VIOLATION = 5;

    private ExitCode() {}
}
