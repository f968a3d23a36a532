package org.signonce.client.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.runtime.rpc.Endpoint;

/** The TypeScript SDK's hedge-vectors.test.ts reads the same file. */
class HedgeVectorsTest {
    private static final long USUAL_DELAY_MILLIS = 150;

    private long nowMillis;
    private HedgePolicy policy = new HedgePolicy(() -> nowMillis, USUAL_DELAY_MILLIS);

    @Test
    void followsTheSharedVectors() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../docs/protocol/hedge-vectors.txt"));
        assertThat(lines).anyMatch(line -> line.startsWith("expect_"));
        for (int index = 0; index < lines.size(); index++) {
            String[] words = lines.get(index).split(" ", -1);
            if (words[0].startsWith("expect_")) {
                assertThat(computeResult(words)).as("line %d", index + 1).isEqualTo(words[words.length - 1]);
            } else if (!words[0].isEmpty() && !words[0].equals("#")) {
                applyEvent(words[0], parseArguments(words));
            }
        }
    }

    private String computeResult(String[] words) {
        if (words[0].equals("expect_gateway_id")) {
            return HexFormat.of()
                    .toHexDigits(GatewayWeight.computeGatewayId(
                            Endpoint.of("test", words[1]).toAddress()));
        }
        if (words[0].equals("expect_drawn_percent")) {
            return Integer.toString(GatewayWeight.computeDrawnPercent(PaymentId.parse("1-" + words[1])));
        }
        long[] arguments = parseArguments(words);
        return switch (words[0]) {
            case "expect_allowed" -> policy.allowsSecondAttempt((int) arguments[0]) ? "1" : "0";
            case "expect_delay" ->
                Long.toString(policy.computeDelayMillis(
                        new HedgePolicy.RoundTrips(arguments[0], arguments[1]), arguments[2], arguments[3] == 1));
            default -> throw new IllegalArgumentException("unknown expectation " + words[0]);
        };
    }

    private void applyEvent(String name, long[] arguments) {
        switch (name) {
            case "reset" -> policy = new HedgePolicy(() -> nowMillis, USUAL_DELAY_MILLIS);
            case "advance" -> nowMillis += arguments[0];
            case "usual_latency" -> policy.recordUsualLatency(arguments[0]);
            case "latency" -> policy.recordLatency(arguments[0], arguments[1] == 1);
            case "timeout" -> policy.recordTimeout(arguments[0] == 1);
            case "hedge_start" -> policy.recordHedgeStart();
            case "hedge_acceptance" -> policy.recordHedgeAcceptance(arguments[0]);
            case "permission" -> policy.recordPermission(arguments[0] == 1);
            case "payments" -> LongStream.range(0, arguments[0]).forEach(_ -> policy.recordPayment(arguments[1] == 1));
            case "wasted_hedge" -> policy.recordWastedHedgeLatency(arguments[0], arguments[1]);
            default -> throw new IllegalArgumentException("unknown event " + name);
        }
    }

    private static long[] parseArguments(String[] words) {
        return Arrays.stream(words).skip(1).mapToLong(Long::parseLong).toArray();
    }
}
