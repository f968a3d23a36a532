package org.signonce.gateway.reversal;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.StatementAnswer;

/** Combines the answers to one {@link RecallStep}. Operators have different records, so their statements end at different coins. */
record StepAnswers(RecallStep step, int threshold, List<StatementAnswer.Stated> answers) {
    /** Returns releases that give each coin below {@link #findNextOffset} k statements that reach it. */
    List<CoinRelease> createReleases() {
        Set<List<Statement>> selections = new LinkedHashSet<>();
        long previousOffset = -1;
        long offset = step.recall().range().offset();
        while (offset > previousOffset) {
            List<Statement> selected = selectStatements(offset);
            selections.add(selected);
            previousOffset = offset;
            offset = findQuorumEnd(selected);
        }
        return selections.stream()
                .map(statements -> new CoinRelease(step.getCommitteeId(), step.getOwner(), statements))
                .toList();
    }

    /** Returns the coin from which fewer than k answers continue, or the end of the lock if fewer than k list any coin. */
    long findNextOffset() {
        long offset = findQuorumEnd(selectStatements(Long.MAX_VALUE));
        return offset == 0 ? step.recall().range().end() : offset;
    }

    /** Returns the first statement of each answer that ends above {@code offset}, or else its last one. */
    private List<Statement> selectStatements(long offset) {
        return answers.stream()
                .map(answer -> answer.statements().stream()
                        .filter(statement -> getEnd(statement) > offset)
                        .findFirst()
                        .orElse(answer.statements().getLast()))
                .toList();
    }

    /** Returns the highest offset that k of {@code statements} reach, or 0. */
    private long findQuorumEnd(List<Statement> statements) {
        long[] ends =
                statements.stream().mapToLong(StepAnswers::getEnd).sorted().toArray();
        return ends.length < threshold ? 0 : ends[ends.length - threshold];
    }

    private static long getEnd(Statement statement) {
        return statement.entries().isEmpty() ? 0 : statement.entries().getLast().end();
    }
}
