package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.config.Json;

/** Runs the cases that the TypeScript wallet runs too. */
class RecoveryPlannerTest {
    static Stream<Named<JsonNode>> listCases() {
        return Json.read(Path.of("..", "sdk", "recovery-cases.json"), JsonNode.class)
                .get("cases")
                .valueStream()
                .map(testCase -> Named.of(testCase.get("name").asText(), testCase));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void plansTheExpectedVoidsAndOrders(JsonNode testCase) {
        RecoveryPlanner.Plan plan = RecoveryPlanner.planRecovery(
                testCase.get("locks").properties().stream()
                        .map(lock -> parseLock(lock.getKey(), lock.getValue()))
                        .toList(),
                testCase.get("spends")
                        .valueStream()
                        .map(RecoveryPlannerTest::parseSpend)
                        .toList());

        assertThat(plan.voidIndexes())
                .isEqualTo(testCase.get("expected_voids")
                        .valueStream()
                        .map(JsonNode::asInt)
                        .toList());
        assertThat(plan.orders()).containsExactlyInAnyOrderElementsOf(parseRanges(testCase.get("expected_orders")));
    }

    private static RecoveryPlanner.LiveLock parseLock(String name, JsonNode lock) {
        long[] bounds = lock.get("consumed")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .mapToLong(JsonNode::asLong)
                .toArray();
        return new RecoveryPlanner.LiveLock(
                createLockId(name),
                IntervalSet.ofBounds(bounds),
                lock.get("overdue_offset").asLong(),
                lock.get("expired").asBoolean());
    }

    private static RecoveryPlanner.KnownSpend parseSpend(JsonNode spend) {
        return new RecoveryPlanner.KnownSpend(
                RecoveryPlanner.Role.valueOf(spend.get("role").asText().toUpperCase(Locale.ROOT)),
                parseRanges(spend.get("inputs")),
                spend.get("overdue").asBoolean(),
                spend.get("voided").asBoolean());
    }

    private static List<Input> parseRanges(JsonNode ranges) {
        return ranges.valueStream()
                .map(range -> new Input(
                        createLockId(range.get(0).asText()),
                        range.get(1).asLong(),
                        range.get(2).asLong() - range.get(1).asLong()))
                .toList();
    }

    private static Hash createLockId(String name) {
        return new Hash(name.hashCode(), 0, 0, 0);
    }
}
