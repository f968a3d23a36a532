package org.signonce.ledger.state.operation;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.account.Accounts;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.account.ReturnBalances;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.bond.Bonds;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.AccountAuthority;
import org.signonce.ledger.state.data.Notes;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.data.RegisteredTransfers;
import org.signonce.ledger.state.lock.CertifiedLocks;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.state.lock.ReclaimQueue;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.ledger.state.reversal.Reversals;
import org.signonce.ledger.state.supply.MoneySupply;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Committee;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Authorizes and applies signed operations, each at most once. */
public final class OperationRunner {
    private final NetworkParameters parameters;
    private final MoneySupply supply;
    private final HistoryIndex historyIndex;
    private final OpenBatch batch;
    private final Accounts accounts;
    private final LockTable locks;
    private final CertifiedLocks certifiedLocks;
    private final ReturnBalances returns;
    private final ReclaimQueue reclaims;
    private final Bonds bonds;
    private final Notes notes;
    private final RegisteredTransfers transfers;
    private final RegistryReplica registry;
    private final Reversals reversals;
    private final AcquirerOperations acquirers;
    private final OwnerOperations owners;
    private final Restrictions restrictions;
    private final AccountAuthority authority;
    private final PolicyPublisher policy;
    private final Rules rules;
    private final BatchArchive archive;

    public OperationRunner(
            LedgerRouting routing,
            PartitionData data,
            Reversals reversals,
            PolicyPublisher policy,
            MoneySupply supply) {
        parameters = routing.directory().parameters();
        this.supply = supply;
        historyIndex = data.historyIndex();
        batch = data.batch();
        accounts = data.accounts();
        locks = data.locks();
        certifiedLocks = data.certifiedLocks();
        returns = data.returns();
        reclaims = data.reclaims();
        bonds = data.bonds();
        notes = new Notes(parameters.networkId(), data);
        transfers = new RegisteredTransfers(parameters.networkId(), data.historyIndex());
        registry = data.registry();
        acquirers = new AcquirerOperations(data);
        owners = new OwnerOperations(data);
        restrictions = data.restrictions();
        authority = new AccountAuthority(data);
        rules = data.rules();
        archive = data.archive();
        this.reversals = reversals;
        this.policy = policy;
    }

    public Decision run(SignedOperation signed) {
        PublicKey signer = signed.signer();
        return switch (signed.operation()) {
            case Operation.Reclaim reclaim -> runIdempotent(signed, () -> queueReclaim(signer, reclaim));
            case Operation.CollectReturns collection ->
                runIdempotent(signed, () -> batch.decide(collectReturns(signer, collection)));
            // The spend's annotation has the first decision.
            case Operation.Reverse reverse -> reversals.reverse(signer, reverse.spend());
            case Operation.ReverseSigned reverse -> reversals.reverseSigned(signer, reverse.signedSpend());

            case Operation.Transfer transfer -> runDebit(signed, () -> transfer(signed, transfer));
            case Operation.FundLocks funding -> runDebit(signed, () -> fundLocks(signed, funding));
            case Operation.FundRequest request ->
                new FundingRequests(parameters.networkId(), historyIndex).runRequest(signed, request, this::run);
            case Operation.PostBond posting -> runDebit(signed, () -> postBond(signed, posting));
            case Operation.MoveReturns move -> runDebit(signed, () -> moveReturns(signed, move));
            case Operation.Refund refund -> runRefund(signed, refund, 0);
            case Operation.AddNote note -> runIdempotent(signed, () -> batch.decide(notes.addNote(signer, note)));
            case Operation.RegisterTransfer registration ->
                runIdempotent(signed, () -> batch.decide(transfers.registerTransfer(registration)));
            case Operation.RegisterReversalKey registration ->
                runOnce(
                        signed,
                        /* recordsRefusal= */ false,
                        () -> runIfUnrestricted(signer, () -> acquirers.bindAccount(signer, registration)));
            case Operation.RevokeReversalKey revocation ->
                runOnce(signed, /* recordsRefusal= */ false, () -> acquirers.revokeKey(signer, revocation));
            case Operation.RotateReversalKey rotation ->
                runOnce(signed, /* recordsRefusal= */ false, () -> acquirers.rotateKey(signer, rotation));
            case Operation.RegisterAcquirer registration ->
                runAsIssuer(signed, () -> acquirers.registerAcquirer(signer, registration));
            case Operation.Issue issue -> runAsIssuer(signed, () -> supply.issueMoney(signed, issue));
            // A refused mint is recorded, or anyone could replay it once the key is registered or its cap is raised.
            case Operation.Mint mint ->
                runOnce(signed, /* recordsRefusal= */ true, () -> supply.mintMoney(signed, mint));
            case Operation.Redeem redemption ->
                runOnce(signed, /* recordsRefusal= */ true, () -> redeem(signed, redemption));
            case Operation.MinterChange change -> runAsIssuer(signed, () -> supply.changeMinter(signed, change));
            case Operation.SetRecoveryKey order ->
                runUnlessRepeated(
                        signed, owners.findRepetition(signer, order), () -> owners.setRecoveryKey(signed, order));
            case Operation.RecoverOwner order ->
                runUnlessRepeated(
                        signed, owners.findRepetition(signer, order), () -> owners.recoverOwner(signed, order));
            case Operation.SetComplianceKey order -> runAsIssuer(signed, () -> owners.setComplianceKey(signed, order));
            case Operation.SetFrozen order ->
                runOnce(signed, /* recordsRefusal= */ false, () -> owners.setFrozen(signed, order));

            case Operation.ReleaseBond(PublicKey operator)
            when batch.isVersion3() && signer.equals(operator) ->
                runOnce(signed, /* recordsRefusal= */ true, () -> releaseBond(signed, operator));
            case Operation.ReleaseBond bondRelease ->
                runAsIssuer(signed, () -> releaseBond(signed, bondRelease.operator()));
            case Operation.RegisterOperator registration ->
                runAsIssuer(signed, () -> registerOperator(signed, registration.operator()));
            case Operation.RegisterOperatorIdentity registration ->
                runAsIssuer(signed, () -> registerIdentity(signed, registration));
            case Operation.RevokeVotingKey(PublicKey operator) ->
                runOnce(signed, /* recordsRefusal= */ false, () -> revokeVotingKey(signed, operator));
            case Operation.RegisterCommittee registration ->
                runAsIssuer(signed, () -> registerCommittee(signed, registration.committee()));
            case Operation.SetMinQuorumOverlap(int quorumOverlap) ->
                runAsIssuer(signed, () -> policy.setMinQuorumOverlap(quorumOverlap));
            case Operation.SetLockLimit(LockLimit limit) -> runAsIssuer(signed, () -> setLockLimit(signed, limit));
            case Operation.SetMinBond(long amount) -> runAsIssuer(signed, () -> policy.setMinBond(amount));
            case Operation.RetireCommittee retirement ->
                runAsIssuer(signed, () -> retireCommittee(signed, retirement.committeeId()));
        };
    }

    /** See {@link Reversals#refund}. */
    public Decision runRefund(SignedOperation signed, Operation.Refund refund, long holdReleaseHeight) {
        Decision refusal = historyIndex.findFirst(
                HistoryIndex.Kind.OPERATION, reversals.listRefusalKeys(refund, signed.nonce()), Decision::readFrom);
        if (refusal != null
                && authority.hasHadAuthority(
                        signed.signer(), refund.spend().payee().key())) {
            return refusal;
        }
        Decision decision =
                runOnce(signed, /* recordsRefusal= */ false, () -> reversals.refund(signed, refund, holdReleaseHeight));
        return decision.outcome() == Outcome.INSUFFICIENT_FUNDS ? FinalRefusals.NEEDS_HOLD : decision;
    }

    public void stakeGenesisBonds(long minBond) {
        for (PublicKey operator : registry.getGenesisOperators()) {
            supply.issueGenesisBond(operator, minBond);
            bonds.add(new Credit.BondPosting(operator, parameters.issuerKey(), minBond));
        }
        policy.setMinBond(minBond);
    }

    public void registerGenesisAcquirer(Operation.RegisterAcquirer registration) {
        acquirers.registerAcquirer(parameters.issuerKey(), registration);
    }

    private Decision runOnce(SignedOperation signed, boolean recordsRefusal, Supplier<Outcome> action) {
        Decision decision = historyIndex.find(HistoryIndex.Kind.OPERATION, signed.id(), Decision::readFrom);
        if (decision == null) {
            decision = batch.decide(action.get());
            if (recordsRefusal || !decision.outcome().isRefusal()) {
                historyIndex.put(HistoryIndex.Kind.OPERATION, signed.id(), encodeRecord(decision, signed.nonce()));
            }
        }
        return decision;
    }

    /** An order that only repeats one with another nonce gets that {@code earlier} decision, and keeps it. */
    private Decision runUnlessRepeated(SignedOperation signed, @Nullable Decision earlier, Supplier<Outcome> action) {
        if (earlier == null) {
            return runOnce(signed, /* recordsRefusal= */ false, action);
        }
        Decision first = historyIndex.find(HistoryIndex.Kind.OPERATION, signed.id(), Decision::readFrom);
        if (first == null && batch.isVersion6()) {
            historyIndex.put(HistoryIndex.Kind.OPERATION, signed.id(), encodeRecord(earlier, signed.nonce()));
        }
        return Objects.requireNonNullElse(first, earlier);
    }

    /** Runs a debit of the signer's money. Its refusal is recorded, or anyone could replay it after a credit or an unfreeze. */
    private Decision runDebit(SignedOperation signed, Supplier<Outcome> action) {
        return runOnce(signed, /* recordsRefusal= */ true, () -> runIfUnrestricted(signed.signer(), action));
    }

    /** The refusal has no code of its own, because clients of version 0.4.0 receive it too. */
    private Outcome runIfUnrestricted(PublicKey signer, Supplier<Outcome> action) {
        return restrictions.isRestricted(signer) ? Outcome.UNAUTHORIZED : action.get();
    }

    /** Runs an {@code action} that is idempotent by its subject. The record of its ID only keeps the decision of a repetition the same. */
    private Decision runIdempotent(SignedOperation signed, Supplier<Decision> action) {
        if (!batch.isVersion4()) {
            return action.get();
        }
        Decision first = historyIndex.find(HistoryIndex.Kind.OPERATION, signed.id(), Decision::readFrom);
        Decision decision = action.get();
        if (first == null && !decision.outcome().isRefusal()) {
            historyIndex.put(HistoryIndex.Kind.OPERATION, signed.id(), encodeRecord(decision, signed.nonce()));
        }
        return first == null ? decision : first;
    }

    private static Encodable encodeRecord(Decision decision, long nonce) {
        return writer -> writer.write(decision).writeLong(nonce);
    }

    public @Nullable Long findNonce(Hash operationId) {
        ByteReader stored = historyIndex.find(HistoryIndex.Kind.OPERATION, operationId, reader -> reader);
        if (stored == null) {
            return null;
        }
        Decision.readFrom(stored);
        return stored.getRemaining() > 0 ? Long.valueOf(stored.readLong()) : null;
    }

    private Decision runAsIssuer(SignedOperation signed, Supplier<Outcome> action) {
        return signed.signer().equals(parameters.issuerKey())
                ? runOnce(signed, /* recordsRefusal= */ false, action)
                : batch.decide(Outcome.UNAUTHORIZED);
    }

    private boolean tryDebitSigner(SignedOperation signed, AccountMovement.Kind kind, long amount) {
        boolean isDebited = accounts.tryDebit(signed.signer(), amount);
        if (isDebited) {
            batch.recordMovement(signed.signer(), AccountMovement.of(kind, amount, signed.id()));
        }
        return isDebited;
    }

    private Outcome transfer(SignedOperation signed, Operation.Transfer transfer) {
        if (!tryDebitSigner(signed, AccountMovement.Kind.TRANSFER_SENT, transfer.amount())) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        batch.addEntry(Entries.encodeTransfer(signed.id(), signed.signer(), transfer.payee(), transfer.amount()));
        batch.creditAccount(
                transfer.payee(),
                AccountMovement.of(AccountMovement.Kind.TRANSFER_RECEIVED, transfer.amount(), signed.id()));
        return Outcome.APPLIED;
    }

    private Outcome redeem(SignedOperation signed, Operation.Redeem redemption) {
        return supply.redeemMoney(
                signed,
                redemption,
                () -> runIfUnrestricted(
                        signed.signer(),
                        () -> tryDebitSigner(signed, AccountMovement.Kind.REDEMPTION, redemption.amount())
                                ? Outcome.APPLIED
                                : Outcome.INSUFFICIENT_FUNDS));
    }

    private Outcome fundLocks(SignedOperation signed, Operation.FundLocks funding) {
        if (!funding.orders().stream()
                .allMatch(order -> registry.permitsLock(order.terms(), order.amount())
                        && !restrictions.isRestricted(order.terms().owner()))) {
            return Outcome.INVALID_TERMS;
        }
        long amount = funding.getTotalAmount();
        if (!tryDebitSigner(signed, AccountMovement.Kind.LOCKS_FUNDED, amount)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        batch.addEntry(Entries.encodeFunding(
                signed.id(), signed.signer(), amount, funding.orders().size()));
        signed.getFundedLocks(parameters.networkId()).forEach(batch::createLock);
        return Outcome.APPLIED;
    }

    /** The lock is required so that a key which never held money cannot occupy a row. */
    private Outcome collectReturns(PublicKey signer, Operation.CollectReturns collection) {
        LockEntry lock = locks.find(collection.lockId());
        if (lock == null || !lock.terms().owner().equals(signer)) {
            return Outcome.UNKNOWN_LOCK;
        }
        if (lock.terms().committeeId() != collection.committeeId()) {
            return Outcome.LOCK_MISMATCH;
        }
        returns.openBalance(signer, collection.committeeId());
        return Outcome.APPLIED;
    }

    private Outcome moveReturns(SignedOperation signed, Operation.MoveReturns move) {
        if (!move.payee().key().equals(signed.signer())) {
            return Outcome.UNAUTHORIZED;
        }
        if (move.payee() instanceof Payee.NewLock(LockTerms terms) && !registry.permitsLock(terms, move.amount())) {
            return Outcome.INVALID_TERMS;
        }
        if (!returns.tryDebit(signed.signer(), move.committeeId(), move.amount())) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        batch.addEntry(Entries.encodeReturnMove(signed.id(), move));
        switch (move.payee()) {
            case Payee.NewLock _ ->
                signed.getFundedLocks(parameters.networkId()).forEach(certifiedLocks::sendLock);
            case Payee.Account(PublicKey account) ->
                batch.creditAccount(
                        account, AccountMovement.of(AccountMovement.Kind.RETURNED_SPEND, move.amount(), signed.id()));
        }
        return Outcome.APPLIED;
    }

    private Decision queueReclaim(PublicKey signer, Operation.Reclaim reclaim) {
        LockEntry lock = locks.find(reclaim.lockId());
        if (lock == null) {
            return batch.decide(Outcome.UNKNOWN_LOCK);
        }
        if (!lock.terms().owner().equals(signer)) {
            return batch.decide(Outcome.UNAUTHORIZED);
        }
        if (lock.state() == LockStatus.State.OPEN) {
            reclaims.add(lock);
        }
        return new Decision(Outcome.APPLIED, lock.isLive() ? reclaims.getReclaimHeight(lock) : batch.getHeight());
    }

    private Outcome postBond(SignedOperation signed, Operation.PostBond posting) {
        if (!registry.isOperator(posting.operator())) {
            return Outcome.UNKNOWN_OPERATOR;
        }
        if (!tryDebitSigner(signed, AccountMovement.Kind.BOND_POSTED, posting.amount())) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        batch.addEntry(Entries.encodeBondPosting(signed.id(), signed.signer(), posting.operator(), posting.amount()));
        batch.sendToBonds(
                batch.isVersion2()
                        ? new Credit.BondPosting(posting.operator(), signed.signer(), posting.amount())
                        : new Credit.ToBond(posting.operator(), posting.amount()));
        return Outcome.APPLIED;
    }

    private Outcome releaseBond(SignedOperation signed, PublicKey operator) {
        if (!registry.isOperator(operator)) {
            return Outcome.UNKNOWN_OPERATOR;
        }
        // The payers of earlier postings are known once the first batch of version 2 is sealed.
        boolean isFrozen = batch.isVersion2()
                ? bonds.hasPendingClaims(operator) || !rules.isVersion2(archive.getSealedHeight())
                : registry.isConvicted(operator);
        if (isFrozen || batch.getHeight() < registry.getLiabilityEndHeight(operator)) {
            return Outcome.BOND_FROZEN;
        }
        bonds.returnToPayers(signed.id(), operator);
        return Outcome.APPLIED;
    }

    private Outcome registerOperator(SignedOperation signed, OperatorRecord operator) {
        return registry.isOperator(operator.key()) || registry.isOrganizationTaken(operator.organization())
                ? Outcome.ALREADY_REGISTERED
                : updateRegistry(signed);
    }

    private Outcome registerIdentity(SignedOperation signed, Operation.RegisterOperatorIdentity registration) {
        if (!registry.isOperator(registration.operator())) {
            return Outcome.UNKNOWN_OPERATOR;
        }
        PublicKey identityKey = registry.getIdentities().findIdentityKey(registration.operator());
        if (identityKey != null) {
            return identityKey.equals(registration.identityKey()) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
        }
        // Every node of an operator holds its voting key.
        return registry.isOperator(registration.identityKey()) ? Outcome.INVALID_TERMS : updateRegistry(signed);
    }

    private Outcome revokeVotingKey(SignedOperation signed, PublicKey operator) {
        if (!signed.signer().equals(registry.getIdentities().findIdentityKey(operator))) {
            return Outcome.UNAUTHORIZED;
        }
        return registry.getIdentities().isRevoked(operator) ? Outcome.APPLIED : updateRegistry(signed);
    }

    private Outcome registerCommittee(SignedOperation signed, Committee committee) {
        if (registry.getCommitteesById().containsKey(committee.id())) {
            return Outcome.ALREADY_REGISTERED;
        }
        if (!committee.operators().stream().allMatch(registry::isOperator)) {
            return Outcome.UNKNOWN_OPERATOR;
        }
        return policy.permitsCommittee(committee) ? updateRegistry(signed) : Outcome.INVALID_TERMS;
    }

    private Outcome retireCommittee(SignedOperation signed, int committeeId) {
        return registry.getCommitteesById().containsKey(committeeId)
                ? updateRegistry(signed)
                : Outcome.UNKNOWN_COMMITTEE;
    }

    private Outcome setLockLimit(SignedOperation signed, LockLimit limit) {
        registry.setLockLimit(limit);
        batch.broadcast(new Credit.Registration(signed.signer(), signed.operation()));
        return Outcome.APPLIED;
    }

    /** Updates this partition's copy at once, so that later operations of the same batch can build on it. */
    private Outcome updateRegistry(SignedOperation signed) {
        Credit.Registration registration = new Credit.Registration(signed.signer(), signed.operation());
        registry.apply(registration, batch.getHeight());
        batch.broadcast(registration);
        return Outcome.APPLIED;
    }
}
