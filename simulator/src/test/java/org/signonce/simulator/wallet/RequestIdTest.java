package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;

/** Every operation of a wallet or terminal that takes an ID has one effect and one answer, and refuses other arguments. */
class RequestIdTest {
    private static final String REQUEST_ID = "order-1";
    private static final String REUSED = "reused";
    private static final long AMOUNT = 100;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    enum Call {
        PAY,
        PAY_OFFLINE,
        SEND,
        SEND_ALL,
        FUND,
        REDEEM,
        REFUND,
        CAPTURE
    }

    enum Repeater {
        SAME_PROCESS,
        RESTARTED,
        RESTORED,
        OPEN_COPY
    }

    private final Shop shop = new Shop(1);
    private final Shop.Device original = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
    private final PublicKey recipient = shop.testbed.issuerKey.getPublicKey();
    private final PaymentId paymentId = shop.beginTap(AMOUNT).getInvoice().paymentId();
    private final GatewayCredential merchantCredential = new TokenAuthority(shop.testbed.acquirerSecrets.tokenSecret())
            .issueMerchantCredential(shop.credential.merchant());

    static Stream<Arguments> listCases() {
        return Stream.of(Call.values())
                .flatMap(call -> Stream.of(Repeater.values()).map(repeater -> Arguments.of(call, repeater)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void repetitionChangesNothing(Call call, Repeater repeater) {
        shop.ledger.issueFunds(original.key.getPublicKey(), 1_000);
        Tap tap = call == Call.CAPTURE
                ? shop.terminal.beginHold(shop.credential, 300, Duration.ofMinutes(10))
                : shop.beginTap(300);
        Payment subject = shop.await(original.wallet.pay(tap.getInvoice()));
        assertThat(shop.submit(tap, subject).isAccepted()).isTrue();
        shop.runBatches(3);
        Shop.Device copy = shop.copyWallet(original);
        shop.await(copy.wallet.refresh());
        Object firstAnswer = runCall(call, original, subject.spend(), AMOUNT);
        assertThat(firstAnswer).isNotEqualTo(REUSED);
        List<Long> firstFunds = readFunds();

        Shop.Device device = switch (repeater) {
            case SAME_PROCESS -> original;
            case RESTARTED -> {
                shop.restartTerminalAfterPowerLoss();
                original.restartAfterPowerLoss();
                yield original;
            }
            case RESTORED -> shop.restoreWallet(original.key, Shop.MANUAL);
            case OPEN_COPY -> copy;
        };
        boolean isPayment = call == Call.PAY || call == Call.PAY_OFFLINE;
        if (isPayment && repeater == Repeater.OPEN_COPY) {
            // A payment is offline, so a copy learns of another one only from a refresh.
            shop.await(copy.wallet.refresh());
        }

        // A wallet that no longer tracks a payment refuses its invoice.
        assertThat(runCall(call, device, subject.spend(), AMOUNT)).isIn(firstAnswer, isPayment ? REUSED : firstAnswer);
        assertThat(runCall(call, device, subject.spend(), AMOUNT + 1)).isEqualTo(REUSED);
        assertThat(readFunds()).isEqualTo(firstFunds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transferUnderThePaymentIdOfTheOtherSdkIsNotRepeated(boolean isPaid) {
        Payment other = signTypeScriptTransfer();
        Spend spend = other.spend();
        if (isPaid) {
            PaymentOutcome outcome =
                    shop.simulation.await(callback -> shop.terminal.submitTransfer(other, TIMEOUT, callback));
            assertThat(outcome.isAccepted()).isTrue();
        } else {
            shop.ledger.submitOperation(
                    new Operation.RegisterTransfer(spend, other.locks().getFirst()), original.key);
        }
        shop.runBatches(3);
        Shop.Device restored = shop.restoreWallet(original.key, Shop.MANUAL);

        Transfer transfer = shop.await(restored.wallet.send(recipient, AMOUNT, REQUEST_ID));

        assertThat(transfer.isAccepted()).isEqualTo(isPaid);
        assertThat(transfer.spend().paymentId()).isEqualTo(spend.paymentId());
    }

    @Test
    void fundingUnderTheNonceOfTheOtherSdkIsNotRepeated() {
        PublicKey owner = original.key.getPublicKey();
        shop.ledger.issueFunds(owner, 1_000);
        var terms = new LockTerms(
                owner, 0, original.wallet.getBalance().locks().getFirst().fallbackTimeMillis());
        SignedOperation funding = SignedOperation.sign(
                shop.testbed.networkId,
                new Operation.FundLocks(LockLimit.NONE.splitAmount(terms, AMOUNT)),
                deriveTypeScriptPaymentId().nonceHigh(),
                original.key);
        var client =
                new LedgerClient(shop.simulation.addClientMachine("earlier").boot(), shop.testbed.directory, TIMEOUT);
        shop.await(Futures.<Decision>call(callback -> client.submitOperation(funding, callback)));
        shop.runBatches(3);

        assertThat(shop.await(original.wallet.fund(AMOUNT, REQUEST_ID)))
                .isEqualTo(funding.getFundedLocks(shop.testbed.networkId).getFirst());
    }

    @Test
    void fundingThatACopyHasSignedAndNotSubmittedIsNotRepeated() {
        shop.ledger.issueFunds(original.key.getPublicKey(), 1_000);
        Shop.Device copy = shop.copyWallet(original);
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThatThrownBy(() -> shop.await(original.wallet.fund(AMOUNT, REQUEST_ID)))
                .isInstanceOf(CallFailedException.class);
        loss.cancel();

        Lock first = shop.await(copy.wallet.fund(AMOUNT, REQUEST_ID));
        Lock second = shop.await(original.wallet.fund(AMOUNT, REQUEST_ID));

        assertThat(second).isEqualTo(first);
        assertThat(readFunds().get(1)).isEqualTo(1_000 - AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fundingOfTheOtherSdkThatArrivesAfterTheReadIsNotRepeated(boolean isAmountEqual) {
        PublicKey owner = original.key.getPublicKey();
        shop.ledger.issueFunds(owner, 1_000);
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThatThrownBy(() -> shop.await(original.wallet.fund(AMOUNT, REQUEST_ID)))
                .isInstanceOf(CallFailedException.class);
        loss.cancel();
        long amount = isAmountEqual ? AMOUNT : AMOUNT + 1;
        var terms = new LockTerms(
                owner, 0, original.wallet.getBalance().locks().getFirst().fallbackTimeMillis());
        var orders = new Operation.FundLocks(LockLimit.NONE.splitAmount(terms, amount));
        PaymentId sharedId = deriveTypeScriptPaymentId();
        submitOperation(new Operation.FundRequest(sharedId, orders), sharedId.nonceHigh());
        Lock first = SignedOperation.sign(shop.testbed.networkId, orders, sharedId.nonceHigh(), original.key)
                .getFundedLocks(shop.testbed.networkId)
                .getFirst();
        original.restartAfterPowerLoss();
        shop.await(original.wallet.synchronize());

        assertThat(runCall(Call.FUND, original, signTypeScriptTransfer().spend(), AMOUNT))
                .isEqualTo(isAmountEqual ? first : REUSED);
        assertThat(readFunds().get(1)).isEqualTo(1_000 - amount);
    }

    /** Copies and pending transfers of release 0.5.0 compete for a request only under this ID. */
    @Test
    void transferHasThePaymentIdOfEarlierReleases() {
        Hash nonce = shop.testbed.networkId.hash(
                new Domain("wallet/request"),
                new ByteWriter().writeRaw(original.key.exportSeed()).writeString("requestId=" + REQUEST_ID));

        Transfer transfer = shop.await(original.wallet.send(recipient, AMOUNT, REQUEST_ID));

        assertThat(transfer.spend().paymentId()).isEqualTo(new PaymentId(0, nonce.word0(), nonce.word1()));
    }

    @Test
    void transferThatTheOtherSdkHasSignedAndNotRegisteredIsNotRepeated() {
        Payment other = signTypeScriptTransfer();
        requireAccepted(
                shop.await(shop.restoreWallet(original.key, Shop.MANUAL).wallet.send(recipient, AMOUNT, REQUEST_ID)));

        Decision decision = submitOperation(
                new Operation.RegisterTransfer(other.spend(), other.locks().getFirst()), 0);

        assertThat(decision.outcome()).isEqualTo(Outcome.ALREADY_REGISTERED);
    }

    @Test
    void pendingTransferIsNotPaidAfterARestartIfTheOtherSdkHasRegisteredItsRequest() {
        Payment other = signTypeScriptTransfer();
        Shop.Device copy = shop.restoreWallet(original.key, Shop.MANUAL);
        shop.await(copy.wallet.synchronize());
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThat(shop.await(copy.wallet.send(recipient, AMOUNT, REQUEST_ID)).isAccepted())
                .isFalse();
        loss.cancel();
        submitOperation(
                new Operation.RegisterTransfer(other.spend(), other.locks().getFirst()), 0);
        copy.restartAfterPowerLoss();

        shop.await(copy.wallet.synchronize());
        assertThat(shop.await(copy.wallet.send(recipient, AMOUNT, REQUEST_ID)).isAccepted())
                .isFalse();
    }

    @Test
    void pendingTransferReportsTheSpendWithWhichTheOtherSdkHasPaidItsRequest() {
        Payment other = signTypeScriptTransfer();
        Shop.Device copy = shop.restoreWallet(original.key, Shop.MANUAL);
        shop.await(copy.wallet.synchronize());
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThat(shop.await(copy.wallet.send(recipient, AMOUNT, REQUEST_ID)).isAccepted())
                .isFalse();
        loss.cancel();
        submitOperation(
                new Operation.RegisterTransfer(other.spend(), other.locks().getFirst()), 0);
        PaymentOutcome outcome =
                shop.simulation.await(callback -> shop.terminal.submitTransfer(other, TIMEOUT, callback));
        assertThat(outcome.isAccepted()).isTrue();
        shop.runBatches(3);

        assertThat(requireAccepted(shop.await(copy.wallet.send(recipient, AMOUNT, REQUEST_ID))))
                .isEqualTo(other.id());
    }

    private Decision submitOperation(Operation operation, long nonce) {
        var client =
                new LedgerClient(shop.simulation.addClientMachine("other").boot(), shop.testbed.directory, TIMEOUT);
        SignedOperation signed = SignedOperation.sign(shop.testbed.networkId, operation, nonce, original.key);
        return shop.await(Futures.<Decision>call(callback -> client.submitOperation(signed, callback)));
    }

    private Payment signTypeScriptTransfer() {
        Payment coins = original.signUnusedPayment(AMOUNT);
        Lock lock = coins.locks().getFirst().lock();
        var spend = new Spend(
                shop.testbed.networkId,
                lock.owner(),
                lock.committeeId(),
                List.of(new Input(coins.spend().inputs().getFirst().lockId(), 500, AMOUNT)),
                new Payee.NewLock(new LockTerms(recipient, lock.committeeId(), lock.fallbackTimeMillis())),
                deriveTypeScriptPaymentId());
        return new Payment(spend.sign(original.key), coins.locks());
    }

    private PaymentId deriveTypeScriptPaymentId() {
        Hash keyHash = shop.testbed.networkId.hash(
                new Domain("wallet/request-key"), new ByteWriter().writeString("requestId=" + REQUEST_ID));
        Hash nonce = shop.testbed.networkId.hash(
                new Domain("wallet/request-nonce"), new ByteWriter().write(original.key.sign(keyHash)));
        return new PaymentId(0, nonce.word0(), nonce.word1());
    }

    /** Returns the owner's locked funds and account, and the merchant's account, once everything has settled. */
    private List<Long> readFunds() {
        for (int batchCount = 0; batchCount < 6; batchCount++) {
            shop.runBatches(1);
            shop.await(original.wallet.refresh());
        }
        return List.of(
                original.wallet.getBalance().spendable(),
                original.wallet.getBalance().account(),
                shop.getMerchantBalance());
    }

    /** Returns what identifies the effect, or {@link #REUSED}. {@code subject} is the payment of a refund or the hold of a capture. */
    private Object runCall(Call call, Shop.Device device, Spend subject, long amount) {
        PublicKey merchant = shop.credential.merchant();
        try {
            return switch (call) {
                case PAY -> settlePayment(shop.await(device.wallet.pay(new Invoice(merchant, amount, paymentId))));
                case PAY_OFFLINE ->
                    settlePayment(shop.await(device.wallet.payOffline(
                                    new Invoice(merchant, amount, paymentId, shop.simulation.getWallMillis() + 60_000)))
                            .payment());
                case SEND -> requireAccepted(shop.await(device.wallet.send(recipient, amount, REQUEST_ID)));
                case SEND_ALL ->
                    shop
                            .await(device.wallet.sendAll(
                                    List.of(new Payout(recipient, 1), new Payout(recipient, amount)), REQUEST_ID))
                            .stream()
                            .map(result -> requireAccepted(Objects.requireNonNull(result.transfer())))
                            .toList();
                case FUND -> shop.await(device.wallet.fund(amount, REQUEST_ID));
                case REDEEM ->
                    shop.await(device.wallet.redeem(new BankReference(REQUEST_ID), amount))
                            .id();
                case REFUND ->
                    describeSettlement(shop.simulation.await(callback -> shop.terminal.refund(
                            new RefundRequest(merchantCredential, subject, 1, amount), TIMEOUT, callback)));
                case CAPTURE ->
                    describeSettlement(shop.simulation.await(callback -> shop.terminal
                            .getCaptureSender()
                            .captureHold(
                                    new CaptureRequest(shop.credential, Capture.of(subject, REQUEST_ID, amount)),
                                    TIMEOUT,
                                    callback)));
            };
        } catch (WalletException exception) {
            assertThat(exception.getCode())
                    .isIn(WalletException.Code.PAYMENT_ID_REUSED, WalletException.Code.REFERENCE_REUSED);
            return REUSED;
        }
    }

    private Hash settlePayment(Payment payment) {
        assertThat(shop.submitToGateway(payment).isAccepted()).isTrue();
        return payment.id();
    }

    private static Hash requireAccepted(Transfer transfer) {
        assertThat(transfer.isAccepted()).isTrue();
        return transfer.spend().id();
    }

    private static Object describeSettlement(SettlementOutcome outcome) {
        if (outcome.refusal() == null) {
            return List.of(outcome.paidAmount(), outcome.refundedAmount());
        }
        assertThat(outcome.refusal().name()).endsWith("_ID_REUSED");
        return REUSED;
    }
}
