package org.signonce.cli.common;

/** An expected failure, reported on stderr without a stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitCode;
    private final String code;

    /**
     * Creates a failure.
     *
     * @param exitCode a constant of {@link ExitCode}
     * @param code a stable snake_case identifier for scripts
     */
    public CommandException(int exitCode, String code, String message) {
        super(message);
        this.exitCode = exitCode;
        this.code = code;
    }

    public int getExitCode() {
        return exitCode;
    }

    public String getCode() {
        return code;
    }
}
