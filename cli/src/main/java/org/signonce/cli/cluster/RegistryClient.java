package org.signonce.cli.cluster;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Ledger;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/** One command's blocking access to the ledger's operators, committees, bonds and policy. */
final class RegistryClient implements AutoCloseable {
    private static final Duration NOTICE_DELAY = Duration.ofSeconds(5);
    private static final Duration CONFIRMATION_SLACK = Duration.ofMinutes(2);

    /** The partition that decides registrations, so that a query sees what the next operation will. */
    private static final int REGISTRY_PARTITION = 0;

    /** The first version of the ledger's rules that has a policy and records the payers of bonds. */
    private static final int POLICY_RULES_VERSION = 2;

    private final NetworkDirectory network;
    private final Consumer<String> progress;
    private final ProductionEnvironment environment;
    private final LedgerClient client;

    RegistryClient(NetworkDirectory network, Consumer<String> progress) {
        this.network = network;
        this.progress = progress;
        environment = ProductionEnvironment.builder("registry", network).build();
        client = new LedgerClient(environment, network);
    }

    NetworkDirectory getNetwork() {
        return network;
    }

    Registry fetchRegistry() {
        return call(callback -> client.getRegistry(REGISTRY_PARTITION, callback));
    }

    NetworkPolicy fetchPolicy() {
        return call(callback -> client.getPolicy(REGISTRY_PARTITION, callback));
    }

    /** Returns the policy, and refuses to continue on a network that has not activated it. */
    NetworkPolicy fetchActivePolicy() {
        return requireRulesVersion(POLICY_RULES_VERSION);
    }

    /** Returns the policy, and refuses to continue on a network with an earlier version than {@code minVersion}. */
    NetworkPolicy requireRulesVersion(int minVersion) {
        NetworkPolicy policy = fetchPolicy();
        if (policy.rulesVersion() < minVersion) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "upgrade_required",
                    "this needs ledger rules version %d, got %d; it starts a few batches after every ledger node is upgraded"
                            .formatted(minVersion, policy.rulesVersion()));
        }
        return policy;
    }

    LockLimit fetchLockLimit() {
        return call(callback -> client.getLockLimit(REGISTRY_PARTITION, callback));
    }

    List<OperatorIdentity> fetchOperatorIdentities() {
        return call(client::getOperatorIdentities);
    }

    List<PublicKey> fetchRevokedKeys() {
        return OperatorIdentity.listRevokedKeys(fetchOperatorIdentities());
    }

    /** Returns the operators whose votes do not count for payments: the convicted ones, and those whose key is revoked. */
    Set<PublicKey> fetchExcludedOperators() {
        Set<PublicKey> operators = new HashSet<>(fetchRevokedKeys());
        fetchRegistry().convictions().forEach(evidence -> operators.add(evidence.operator()));
        return operators;
    }

    long fetchSealedHeight() {
        return this.<PartitionStatus>call(callback -> client.getStatus(REGISTRY_PARTITION, callback))
                .getSealedHeight();
    }

    BondDetails fetchBond(PublicKey operator) {
        return call(callback -> client.getBondDetails(operator, callback));
    }

    AccountDetails fetchAccount(SigningKey accountKey) {
        return call(callback ->
                client.setReaderKey(() -> accountKey).getAccountDetails(accountKey.getPublicKey(), callback));
    }

    OwnerRestriction fetchRestriction(SigningKey key) {
        return call(callback -> client.setReaderKey(() -> key).getRestriction(key.getPublicKey(), callback));
    }

    AccessPolicyClient getAccessClient() {
        return new AccessPolicyClient(environment, network);
    }

    /** Returns the organization of each registered operator, the genesis operators first. */
    Map<PublicKey, String> fetchOperatorNames() {
        Map<PublicKey, String> names = new LinkedHashMap<>();
        network.operators().forEach(operator -> names.put(operator.key(), operator.organization()));
        fetchRegistry().joinedOperators().forEach(operator -> names.put(operator.key(), operator.organization()));
        return names;
    }

    static PublicKey findOperatorKey(Map<PublicKey, String> names, String name) {
        return names.entrySet().stream()
                .filter(entry -> entry.getValue().equals(name))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "operator '%s' is not registered; the operators are %s".formatted(name, names.values())));
    }

    /** Submits the operation and returns the height of its batch. {@code describeRefusal} explains a refusal. */
    long submitOperation(SignedOperation operation, Function<Outcome, CommandException> describeRefusal) {
        Decision decision = call(callback -> client.submitOperation(operation, callback));
        if (decision.outcome().isRefusal()) {
            throw describeRefusal.apply(decision.outcome());
        }
        return decision.height();
    }

    /** For an operation whose second execution changes nothing. */
    long applyOperation(Operation operation, SigningKey signerKey) {
        return applyOperation(signOperation(operation, signerKey), RegistryClient::describeRefusal);
    }

    /** Signs with a new nonce. */
    SignedOperation signOperation(Operation operation, SigningKey signerKey) {
        return environment.callOnLoop(() -> client.signOperation(operation, signerKey));
    }

    /** Submits the operation, waits until its batch is confirmed, and returns that batch's height. */
    long applyOperation(SignedOperation operation, Function<Outcome, CommandException> describeRefusal) {
        long height = submitOperation(operation, describeRefusal);
        awaitConfirmed(height);
        return height;
    }

    SignedOperation signOperation(Operation operation, long nonce, SigningKey signerKey) {
        return SignedOperation.sign(network.parameters().networkId(), operation, nonce, signerKey);
    }

    private void awaitConfirmed(long height) {
        progress.accept("Waiting for batch %d to be confirmed, which takes up to %d s"
                .formatted(
                        height,
                        Math.ceilDiv(
                                network.parameters().confirmationDepth()
                                        * network.parameters().batchIntervalMillis(),
                                1000)));
        try (Ledger ledger = Ledger.connect(network)) {
            ledger.awaitConfirmed(
                    height, CONFIRMATION_SLACK.plusMillis(network.parameters().getSettlementMarginMillis()));
        }
    }

    /** Returns the error for a refusal that needs no explanation specific to its operation. */
    static CommandException describeRefusal(Outcome outcome) {
        return createRefusal(
                outcome,
                outcome == Outcome.UNAUTHORIZED
                        ? "the key is not the issuer's; check --issuer-key"
                        : "the ledger refused the operation: " + outcome.getExternalName());
    }

    /** Returns the error for a refused debit of {@code amount} from the account of {@code payerKey}. */
    CommandException describeDebitRefusal(Outcome outcome, SigningKey payerKey, long amount) {
        if (outcome == Outcome.UNAUTHORIZED) {
            OwnerRestriction restriction = fetchRestriction(payerKey);
            if (restriction.isRestricted()) {
                throw WalletException.ofRestriction(restriction);
            }
        }
        return outcome == Outcome.INSUFFICIENT_FUNDS
                ? createRefusal(
                        outcome,
                        "account %s has %d available, and this needs %d; fund it with 'signonce account transfer', or ask the issuer"
                                .formatted(
                                        payerKey.getPublicKey().toChecksummedHex(),
                                        fetchAccount(payerKey).getAvailableAmount(),
                                        amount))
                : describeRefusal(outcome);
    }

    static CommandException createRefusal(Outcome outcome, String message) {
        return new CommandException(ExitCode.REFUSED, outcome.getExternalName(), message);
    }

    @Override
    public void close() {
        environment.close();
    }

    private <T> T call(Consumer<Consumer<CallResult<T>>> starter) {
        CallResult<T> result = environment.await(callback -> {
            Cancellable notice = environment.schedule(
                    NOTICE_DELAY, () -> progress.accept("The ledger does not answer yet; trying for about 30 s"));
            starter.accept(answer -> {
                notice.cancel();
                callback.accept(answer);
            });
        });
        if (result instanceof CallResult.Failure<T>(ErrorCode code, String message) && code.isRetryable()) {
            throw new CallFailedException(
                    code, message + ". Check that the ledger runs and that this machine reaches it");
        }
        return result.getOrThrow();
    }
}
