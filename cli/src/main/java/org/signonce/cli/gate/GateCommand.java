package org.signonce.cli.gate;

import picocli.CommandLine.Command;

/** {@code signonce gate}. */
@Command(
        name = "gate",
        subcommands = {RunGateCommand.class, CollectCommand.class, VerifyProofCommand.class},
        description = "Run a terminal that can defer taps while it is offline, and collect them.")
public final class GateCommand {}
