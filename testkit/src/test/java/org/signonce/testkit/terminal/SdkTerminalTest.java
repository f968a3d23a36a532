package org.signonce.testkit.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.testkit.terminal.TerminalFixture.LONG_TIMEOUT;
import static org.signonce.testkit.terminal.TerminalFixture.takeNext;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Payment;

class SdkTerminalTest {
    private TerminalFixture fixture;
    private SdkTerminal terminal;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new TerminalFixture(directory);
        terminal = createTerminal();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void sendsEachPaymentInItsOwnRequestOnTheTerminalsOwnConnection() throws InterruptedException {
        SdkTerminal other = createTerminal();
        fixture.thread.runOnLoop(
                () -> List.of(terminal, terminal, other).forEach(target -> fixture.submitTap(target, LONG_TIMEOUT)));

        for (int index = 0; index < 3; index++) {
            assertThat(takeNext(fixture.results).isAccepted()).isTrue();
            assertThat(takeNext(fixture.submissions)).hasSize(1);
        }
        assertThat(fixture.connectionIds).hasSize(2);
        assertThat(fixture.requestCount).hasValue(3);
    }

    @Test
    void closesOnlyItsOwnConnectionsAndConnectsAgain() throws InterruptedException {
        SdkTerminal other = createTerminal();
        for (SdkTerminal target : List.of(terminal, other)) {
            fixture.thread.<Boolean>await(callback -> target.connect(() -> callback.accept(true)));
        }

        fixture.thread.runOnLoop(terminal::closeConnections);

        assertThat(fixture.thread.callOnLoop(terminal::countConnections)).isZero();
        assertThat(fixture.thread.callOnLoop(other::countConnections)).isOne();
        fixture.thread.runOnLoop(() -> fixture.submitTap(terminal, LONG_TIMEOUT));
        assertThat(takeNext(fixture.results).isAccepted()).isTrue();
    }

    @Test
    void reversesAfterACrashExactlyTheUndecidedTapsThatItHadSent() throws InterruptedException {
        fixture.thread.runOnLoop(() -> fixture.submitTap(terminal, LONG_TIMEOUT));
        assertThat(takeNext(fixture.results).isAccepted()).isTrue();
        fixture.answersPayments = false;
        fixture.thread.runOnLoop(() -> fixture.submitTap(terminal, LONG_TIMEOUT));
        takeNext(fixture.sentPayments);
        Payment undecided = takeNext(fixture.sentPayments);

        fixture.thread.runOnLoop(() -> {
            fixture.submitTap(terminal, LONG_TIMEOUT);
            terminal.crash();
            assertThat(terminal.hasCapacity()).isFalse();
        });

        assertThat(fixture.results)
                .containsExactlyInAnyOrder(
                        new TapResult(TapResult.Status.ABORTED, null, true),
                        new TapResult(TapResult.Status.ABORTED, null, false));
        assertThat(takeNext(fixture.finishedReversals).id()).isEqualTo(undecided.id());
        assertThat(fixture.thread.callOnLoop(terminal::hasCapacity)).isTrue();
        assertThat(fixture.finishedReversals).isEmpty();
        assertThat(fixture.sentPayments).isEmpty();
    }

    @Test
    void waitsForTheRoundTripToAGatewayInAnotherSite() throws InterruptedException {
        fixture.roundTrips.put(fixture.endpoint, Duration.ofSeconds(2));

        fixture.thread.runOnLoop(() -> fixture.submitTap(terminal, Duration.ofSeconds(1)));

        assertThat(takeNext(fixture.results).status()).isEqualTo(TapResult.Status.TIMED_OUT);
    }

    private SdkTerminal createTerminal() {
        return fixture.thread.callOnLoop(() -> new SdkTerminal(fixture.context, fixture.credential, fixture.log));
    }
}
