package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.simulator.network.Testbed;

@Tag("slow")
class RecallBacklogTest {
    private static final int LOCKS_PER_FUNDING = 1_000;

    /** One gateway runs. */
    @ParameterizedTest
    @CsvSource({"2, true", "8, false"})
    void equalLocksAreEmptyTenSecondsAfterTheSeal(int fundingCount, boolean meetsDeadline) {
        Shop shop = new Shop(1);
        Testbed testbed = shop.testbed;
        SigningKey ownerKey = SigningKey.generate(testbed.random);
        SigningKey recoveryKey = SigningKey.generate(testbed.random);
        PublicKey owner = ownerKey.getPublicKey();
        var order =
                new LockOrder(new LockTerms(owner, 0, shop.simulation.getWallMillis() + Shop.LONG_LIFETIME_MILLIS), 20);
        shop.ledger.issueFunds(owner, 20L * LOCKS_PER_FUNDING * fundingCount);
        for (int count = 0; count < fundingCount; count++) {
            shop.ledger.submitOperation(
                    new Operation.FundLocks(Collections.nCopies(LOCKS_PER_FUNDING, order)), ownerKey);
        }
        shop.ledger.submitOperation(new Operation.SetRecoveryKey(owner, recoveryKey.getPublicKey(), null), ownerKey);
        testbed.hosts.stream()
                .filter(host -> host.machine.getEndpoint().host().startsWith("gateway"))
                .skip(1)
                .forEach(host -> {
                    host.beginOutage();
                    host.machine.kill();
                });
        shop.runBatches(2);

        shop.ledger.awaitConfirmed(shop.ledger
                .tryOperation(new Operation.RecoverOwner(owner, recoveryKey.getPublicKey()), recoveryKey)
                .height());
        shop.simulation.runFor(Duration.ofSeconds(10));

        int lockCount = shop.ledger.listLocks(owner).size();
        Runnable assertion = () -> assertThat(lockCount).isZero();
        if (meetsDeadline) {
            assertion.run();
        } else {
            expectFailure(
                    "an owner with thousands of equal locks can pay later than 10 s after its recovery or freeze",
                    assertion);
        }
    }
}
