package org.signonce.cli.evidence;

import picocli.CommandLine.Command;

/** The {@code evidence} command. */
@Command(
        name = "evidence",
        description = "List and verify proofs that an operator voted for two conflicting spends.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ListEvidenceCommand.class, VerifyEvidenceCommand.class})
public final class EvidenceCommand {}
