package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

class RegisteredTransferTest {
    private static final int STEP_COUNT = 120;
    private static final int PAYMENT_ID_COUNT = 20;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final List<OwnedLock> locks = List.of(ledger.fundLock(100), ledger.fundLock(100));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void firstSpendOfEachOwnerAndPaymentIdStaysThroughRestarts(long seed) {
        Random random = new Random(seed);
        Map<RegisteredTransferQuery, Spend> model = new HashMap<>();
        for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
            if (random.nextInt(40) == 0) {
                ledger.restartAll();
            }
            OwnedLock lock = locks.get(random.nextInt(locks.size()));
            Spend spend = createTransfer(lock, random.nextInt(3), random.nextInt(PAYMENT_ID_COUNT));
            var query = new RegisteredTransferQuery(spend.owner(), spend.paymentId());
            assertThat(findTransfer(query)).isEqualTo(model.get(query));

            assertThat(registerTransfer(spend, proveLock(lock), lock.ownerKey()))
                    .isEqualTo(
                            model.computeIfAbsent(query, _ -> spend).equals(spend)
                                    ? Outcome.APPLIED
                                    : Outcome.ALREADY_REGISTERED);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void firstSpendOfEachRequestStaysUnderBothOfItsPaymentIds(long seed) {
        Random random = new Random(seed);
        OwnedLock lock = locks.getFirst();
        Map<Integer, Spend> model = new HashMap<>();
        for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
            if (random.nextInt(40) == 0) {
                ledger.restartAll();
            }
            int request = random.nextInt(PAYMENT_ID_COUNT);
            boolean hasOwnId = random.nextBoolean();
            Spend spend = createTransfer(lock, random.nextInt(3), hasOwnId ? PAYMENT_ID_COUNT + request : request);
            var sharedId = new PaymentId(0, 0, request);
            Spend first = model.computeIfAbsent(request, _ -> spend);

            Decision decision = ledger.submit(
                    new Operation.RegisterTransfer(spend, proveLock(lock), hasOwnId ? sharedId : null),
                    lock.ownerKey());

            assertThat(decision.outcome())
                    .isEqualTo(first.equals(spend) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED);
            assertThat(List.of(spend.paymentId(), sharedId))
                    .map(paymentId -> findTransfer(new RegisteredTransferQuery(spend.owner(), paymentId)))
                    .containsOnly(first);
        }
    }

    @Test
    void onlyAnOwnerWithAProvenLockRegisters() {
        OwnedLock own = locks.getFirst();
        OwnedLock other = locks.getLast();
        Spend spend = createTransfer(own, 0, 0);

        assertThat(List.of(
                        registerTransfer(spend, proveLock(other), other.ownerKey()),
                        registerTransfer(spend, proveLock(other), own.ownerKey()),
                        registerTransfer(
                                spend,
                                new ProvenLock(own.lock(), proveLock(other).proof()),
                                own.ownerKey())))
                .containsOnly(Outcome.UNAUTHORIZED);
        assertThat(findTransfer(new RegisteredTransferQuery(spend.owner(), spend.paymentId())))
                .isNull();
    }

    @Test
    void lowDiskTakesRegistrationsWithinEachOwnersShareAndNothingElse() {
        OwnedLock flooder = locks.getFirst();
        OwnedLock other = locks.getLast();
        ProvenLock flooderProof = proveLock(flooder);
        ProvenLock otherProof = proveLock(other);
        ledger.machines.forEach(machine -> machine.getDisk().setReportedCapacityBytes(200 << 20));
        ledger.simulation.runFor(Duration.ofSeconds(3));

        int chunkCount = 0;
        for (; isAdmitted(signRegistrations(flooder, flooderProof, 256L * chunkCount, 256)); chunkCount++) {
            assertThat(chunkCount).isLessThan(10);
        }

        assertThat(chunkCount).isPositive();
        assertThat(isAdmitted(signRegistrations(other, otherProof, 0, 256))).isTrue();
        SignedOperation reclaim = SignedOperation.sign(
                ledger.keys.networkId,
                new Operation.Reclaim(other.lock().committeeId(), other.id()),
                0,
                other.ownerKey());
        assertThat(isAdmitted(List.of(reclaim))).isFalse();
    }

    private List<SignedOperation> signRegistrations(OwnedLock lock, ProvenLock proof, long firstNonce, int count) {
        return LongStream.range(firstNonce, firstNonce + count)
                .mapToObj(nonce -> new Operation.RegisterTransfer(createTransfer(lock, 0, nonce), proof))
                .map(operation -> SignedOperation.sign(ledger.keys.networkId, operation, 0, lock.ownerKey()))
                .toList();
    }

    private boolean isAdmitted(List<SignedOperation> operations) {
        CallResult<List<Decision>> result =
                ledger.simulation.await(callback -> ledger.client.submitOperations(operations, callback));
        return result instanceof CallResult.Success<List<Decision>>(List<Decision> decisions)
                && decisions.stream().allMatch(decision -> decision.outcome() == Outcome.APPLIED);
    }

    private Spend createTransfer(OwnedLock lock, long offset, long nonce) {
        PublicKey owner = lock.lock().owner();
        return new Spend(
                ledger.keys.networkId,
                owner,
                lock.lock().committeeId(),
                List.of(new Input(lock.id(), offset, 1)),
                new Payee.NewLock(ledger.createTerms(owner, 1_000)),
                new PaymentId(0, 0, nonce));
    }

    private ProvenLock proveLock(OwnedLock lock) {
        ledger.awaitConfirmed(ledger.getSealedHeight());
        return new ProvenLock(
                lock.lock(), Objects.requireNonNull(ledger.getLock(lock.lock()).proof()));
    }

    private Outcome registerTransfer(Spend spend, ProvenLock lock, SigningKey signerKey) {
        return ledger.submit(new Operation.RegisterTransfer(spend, lock), signerKey)
                .outcome();
    }

    private @Nullable Spend findTransfer(RegisteredTransferQuery query) {
        CallResult<Spend> result =
                ledger.simulation.await(callback -> ledger.client.getRegisteredTransfer(query, callback));
        return result instanceof CallResult.Failure<Spend> failure && failure.code() == ErrorCode.NOT_FOUND
                ? null
                : result.getOrThrow();
    }
}
