package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Input;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.simulator.guarantor.Decorators;

/** Shows that the monitor of each rule can fail: with a defect in the nodes' network, some seed violates that rule. */
@Tag("slow")
class RuleMutationTest {
    private static final int MAX_SEEDS = 20;

    private static final NetworkScenario.Settings SETTINGS = new NetworkScenario.Settings(
            2, 1, 1, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS, 5_000, /* hasSmallBonds= */ true, false);
    private static final NetworkScenario HONEST = new NetworkScenario(
            new NetworkScenario.Operators(3, 3, 1, 0, NetworkScenario.Behavior.HONEST), SETTINGS, List.of(), 300);
    private static final NetworkScenario EQUIVOCATING = HONEST.withQuorum(2, 3).withColluders(1);
    private static final NetworkScenario TWO_EQUIVOCATING =
            HONEST.withQuorum(3, 5).withColluders(2);

    private record Mutant(NetworkScenario scenario, Consumer<Testbed> defect) {}

    @ParameterizedTest
    @EnumSource
    void shouldFindTheViolationOfEachRule(Rule rule) {
        Mutant mutant = createMutant(rule);
        List<String> failures = new ArrayList<>();

        for (int seed = 0;
                seed < MAX_SEEDS && failures.stream().noneMatch(failure -> failure.contains(rule + ":"));
                seed++) {
            try {
                NetworkSimulation.runScenario(seed, _ -> mutant.scenario(), mutant.defect());
            } catch (AssertionError failure) {
                failures.add(failure.getMessage());
            }
        }

        assertThat(failures).anyMatch(failure -> failure.contains(rule + ":"));
    }

    /** The defect states the voted coins that a step passes as released, while their certificates are on their way. */
    @Test
    void shouldFindARecallThatDisplacesAcceptedPayments() {
        Mutant mutant = createDeskMutant(testbed -> {
            testbed.simulation
                    .getNetwork()
                    .delayMessages(
                            message -> message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES),
                            Duration.ofSeconds(1));
            testbed.environmentDecorator = (node, environment) -> Decorators.wrapHandler(
                    environment, GuarantorMethods.REQUEST_STATEMENTS, handler -> (caller, requests, responder) -> {
                        if (requests.stream().allMatch(RecallStep.class::isInstance)) {
                            responder.respond(requests.stream()
                                    .map(step -> denyAllSpends(testbed, node, step))
                                    .toList());
                        } else {
                            handler.handle(caller, requests, responder);
                        }
                    });
        });

        assertThatThrownBy(() -> NetworkSimulation.runScenario(0, _ -> mutant.scenario(), mutant.defect()))
                .hasMessageContaining("P2: published evidence");
    }

    private static StatementAnswer denyAllSpends(Testbed testbed, Endpoint node, ReleaseRequest step) {
        PublicKey operator = testbed.directory
                .findOperator(node.organization())
                .orElseThrow()
                .key();
        SigningKey key = testbed.operatorKeys.stream()
                .filter(candidate -> candidate.getPublicKey().equals(operator))
                .findFirst()
                .orElseThrow();
        Input range = step.listRanges().getFirst();
        return new StatementAnswer.Stated(List.of(Statement.sign(
                testbed.networkId,
                range,
                List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED)),
                key)));
    }

    /** Random scenarios have at most 2k - n colluders, with which all certificates of a claim have the same equivocators. */
    @Test
    void shouldAddTheEquivocatorsOfFurtherCertificatesWithoutTheDefect() {
        assertThat(LongStream.range(0, 4)
                        .map(seed -> NetworkSimulation.runScenario(seed, _ -> TWO_EQUIVOCATING, _ -> {})
                                .getOrDefault("claim_extensions", 0L))
                        .sum())
                .isPositive();
    }

    private static Mutant createMutant(Rule rule) {
        return switch (rule) {
            case PAID_IN_FULL -> new Mutant(HONEST, testbed -> withholdLockPayments(testbed, Outcome.SETTLED));
            case COMMITTEE_POLICY -> new Mutant(HONEST, RuleMutationTest::ignorePolicyChanges);
            case LOCK_LIMIT ->
                new Mutant(HONEST, testbed -> {
                    testbed.hasLockLimit = true;
                    approveWithoutEffect(testbed, Operation.SetLockLimit.class::isInstance);
                });
            case SETTLED_COINS -> new Mutant(EQUIVOCATING, RuleMutationTest::dropSpendFeed);
            case TREE_RECEIPTS -> new Mutant(HONEST, RuleMutationTest::ignoreGapsInReceipts);
            case RESERVE -> new Mutant(HONEST, RuleMutationTest::approveUncoveredTransfers);
            case FUNDED_REFUND -> new Mutant(HONEST, RuleMutationTest::acknowledgeUncoveredRefunds);
            case ONE_ACQUIRER -> new Mutant(HONEST, RuleMutationTest::approveSecondAcquirer);
            case EXTENDED_RESERVE ->
                new Mutant(
                        HONEST,
                        testbed -> approveWithoutEffect(testbed, Operation.RevokeReversalKey.class::isInstance));
            case HOLD_CLOSES_ONCE -> new Mutant(HONEST, RuleMutationTest::acknowledgeSecondCaptures);
            case BANK_REFERENCE_ONCE ->
                new Mutant(HONEST, testbed -> approveBankRefusals(testbed, Outcome.REFERENCE_REUSED));
            case MINT_AUTHORITY -> new Mutant(HONEST, testbed -> approveBankRefusals(testbed, Outcome.CAP_EXCEEDED));
            case MONEY_SUPPLY -> new Mutant(HONEST, RuleMutationTest::omitRedemptionsFromList);
            case NAMED_REVERSAL -> new Mutant(HONEST, RuleMutationTest::ignoreNamedTap);
            case FINAL_REVERSAL -> new Mutant(HONEST, RuleMutationTest::voteWithoutMarking);
            case VOIDED_SPEND_LIST -> new Mutant(HONEST, RuleMutationTest::keepReturnedSpendsListed);
            case ACCEPTED_RETRY -> new Mutant(HONEST, RuleMutationTest::nameAnotherSpendForARetry);
            case UNIQUE_PAYMENT_ID -> new Mutant(HONEST, RuleMutationTest::decideForEverySpend);
            case PARTIAL_PAYMENT -> new Mutant(EQUIVOCATING, testbed -> withholdLockPayments(testbed, Outcome.CLAIMED));
            case CLAIM_RANK -> new Mutant(EQUIVOCATING, RuleMutationTest::hideAcquirerIdentity);
            case LIABLE_BONDS -> new Mutant(TWO_EQUIVOCATING, RuleMutationTest::ignoreFurtherCertificates);
            case STORED_CONVICTIONS -> new Mutant(EQUIVOCATING, RuleMutationTest::hideConvictions);
            case REVOKED_KEYS ->
                new Mutant(
                        HONEST.withQuorum(2, 3),
                        testbed -> rewriteResponses(
                                testbed,
                                RevocationMethods.GET_REVOKED_KEYS,
                                answer -> new RevokedKeys(List.of(), answer.signature())));
            case RECOVERY_KEY ->
                createDeskMutant(testbed -> approveWithoutEffect(
                        testbed,
                        operation -> operation instanceof Operation.SetRecoveryKey order
                                && !order.recoveryKey().equals(testbed.supportDesk.recoveryKey.getPublicKey())));
            case RECALLED_LOCKS ->
                createDeskMutant(testbed -> rewriteResponses(testbed, OwnerMethods.TAKE_RECALLS, _ -> List.of()));
            case RESTRICTED_VOTES ->
                createDeskMutant(testbed -> {
                    rewriteResponses(testbed, OwnerMethods.TAKE_RECALLS, _ -> List.of());
                    rewriteResponses(
                            testbed,
                            OwnerMethods.READ_RESTRICTIONS,
                            page -> new RestrictionPage(List.of(), page.cursor(), page.hasMore()));
                });
            case RESTRICTED_KEY ->
                createDeskMutant(testbed -> approveWithoutEffect(testbed, Operation.PostBond.class::isInstance));
            case RECOVERED_FUNDS -> createDeskMutant(RuleMutationTest::freezeInsteadOfRecovering);
            case FREEZE_OUTRANKS_RECOVERY -> createDeskMutant(RuleMutationTest::unfreezeAtARecovery);
            case FREEZE_SCOPE -> createDeskMutant(RuleMutationTest::recallOldLocks);
            case NO_STRANDED_COINS -> new Mutant(HONEST.withFaults(FaultKind.KILL), RuleMutationTest::dropWalletSpends);
        };
    }

    private static Mutant createDeskMutant(Consumer<Testbed> defect) {
        return new Mutant(HONEST, defect.andThen(testbed -> testbed.hasSupportDesk = true));
    }

    private static void freezeInsteadOfRecovering(Testbed testbed) {
        replaceRecoveries(testbed, recovery -> List.of(signFreeze(testbed, recovery, true)));
    }

    private static void unfreezeAtARecovery(Testbed testbed) {
        replaceRecoveries(testbed, recovery -> List.of(recovery, signFreeze(testbed, recovery, false)));
    }

    private static SignedOperation signFreeze(Testbed testbed, SignedOperation recovery, boolean isFrozen) {
        var order = new Operation.SetFrozen(((Operation.RecoverOwner) recovery.operation()).owner(), isFrozen);
        return SignedOperation.sign(testbed.networkId, order, recovery.nonce(), testbed.supportDesk.complianceKey);
    }

    /** The ledger runs other operations for each recovery that the desk orders, and answers with the first one's decision. */
    private static void replaceRecoveries(Testbed testbed, Function<SignedOperation, List<SignedOperation>> replacer) {
        wrapHandler(testbed, LedgerMethods.SUBMIT_OPERATIONS, handler -> (caller, submission, responder) -> {
            List<SignedOperation> operations = decodeOperations(testbed, submission);
            if (operations.size() != 1
                    || !(operations.getFirst().operation() instanceof Operation.RecoverOwner)
                    || !operations.getFirst().signer().equals(testbed.supportDesk.recoveryKey.getPublicKey())) {
                handler.handle(caller, submission, responder);
                return;
            }
            handler.handle(
                    caller,
                    SignedOperation.LIST_CODEC.encode(replacer.apply(operations.getFirst())),
                    Decorators.rewriteResponse(
                            responder,
                            receipt -> Receipt.sign(
                                    testbed.networkId,
                                    Receipt.hashSubmission(testbed.networkId, submission),
                                    receipt.decisions().subList(0, 1),
                                    testbed.ledgerKey)));
        });
    }

    /** The ledger also hands out the lock that precedes the compliance key, once a query has shown it. */
    private static void recallOldLocks(Testbed testbed) {
        List<LockRecall> recalls = new ArrayList<>();
        testbed.simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(LedgerMethods.GET_OWNER_LOCKS).stream()
                        .flatMap(page -> page.locks().stream())
                        .filter(status -> status.lock().owner().equals(testbed.supportDesk.oldOwnerKey.getPublicKey()))
                        .forEach(status -> recalls.add(LockRecall.sign(
                                testbed.networkId,
                                status.lock(),
                                status.proof().getLockNumber(),
                                0,
                                testbed.ledgerKey))));
        rewriteResponses(testbed, OwnerMethods.TAKE_RECALLS, page -> page.isEmpty() ? List.copyOf(recalls) : page);
    }

    private static List<SignedOperation> decodeOperations(Testbed testbed, byte[] submission) {
        try {
            return SignedOperation.LIST_CODEC.decode(testbed.networkId, submission);
        } catch (DecodeException _) {
            return List.of();
        }
    }

    private static void withholdLockPayments(Testbed testbed, Outcome outcome) {
        rewriteResponses(
                testbed,
                LedgerMethods.GET_SPEND_DETAILS,
                page -> page.stream()
                        .map(details -> details.status().certificate() == null
                                        || details.status().certificate().outcome() != outcome
                                        || details.status().reversal() != null
                                ? details
                                : new SpendDetails(
                                        details.status(),
                                        0,
                                        details.bondPaidAmount(),
                                        details.outstandingAmount() + details.lockPaidAmount(),
                                        details.isPriorityClaim(),
                                        details.returnedAmount(),
                                        details.refunds(),
                                        details.reservedUntilHeight()))
                        .toList());
        // A withdrawal of such a payment would be reported first, as one from its reserve.
        rewriteResponses(
                testbed,
                LedgerMethods.GET_ACCOUNT_DETAILS,
                account -> account.status().reversalKey() == null
                        ? account
                        : new AccountDetails(
                                new AccountStatus(0, 0, account.status().reversalKey()),
                                0,
                                0,
                                account.creditedHeight()));
    }

    private static void ignorePolicyChanges(Testbed testbed) {
        approveWithoutEffect(
                testbed,
                operation -> operation instanceof Operation.SetMinBond
                        || operation instanceof Operation.SetMinQuorumOverlap);
    }

    private static void approveUncoveredTransfers(Testbed testbed) {
        approveWithoutEffect(testbed, Operation.Transfer.class::isInstance);
    }

    private static void approveSecondAcquirer(Testbed testbed) {
        approveWithoutEffect(
                testbed,
                operation -> operation instanceof Operation.RegisterReversalKey(var key)
                        && !key.equals(testbed.reversalKey.getPublicKey()));
    }

    private static void dropSpendFeed(Testbed testbed) {
        testbed.simulation.getNetwork().dropMessages(message -> message.hasMethod(SpendFeedMethods.READ_SPEND_FEED));
    }

    /** The feed names each settled certificate, also if lower coins of its lock belong to a failed tap. */
    private static void ignoreGapsInReceipts(Testbed testbed) {
        List<TreeReceipt> receipts = new ArrayList<>();
        testbed.simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(LedgerMethods.SUBMIT_CERTIFICATES)
                        .ifPresent(_ -> CertificateBundle.CODEC
                                .decode(testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES))
                                .certificates()
                                .forEach(certificate -> certificate.forEachLeaf((tree, leafIndex) -> receipts.add(
                                        TreeReceipt.of(tree, BitSet.valueOf(new long[] {1L << leafIndex})))))));
        rewriteResponses(testbed, SettlementFeedMethods.READ_SETTLEMENT_FEED, page -> {
            var rewritten = new SettlementFeedPage(List.copyOf(receipts), page.closedLocks(), page.cursor(), false);
            receipts.clear();
            return rewritten;
        });
    }

    private static void acknowledgeUncoveredRefunds(Testbed testbed) {
        rewriteResponses(
                testbed,
                GatewayMethods.REFUND_PAYMENTS,
                outcomes -> outcomes.stream()
                        .map(outcome -> outcome.refusal() == RefusalCode.INSUFFICIENT_FUNDS
                                ? SettlementOutcome.ofState(SettlementOutcome.State.REFUNDED)
                                : outcome)
                        .toList());
    }

    private static void acknowledgeSecondCaptures(Testbed testbed) {
        testbed.hasHotel = true;
        rewriteResponses(
                testbed,
                GatewayMethods.CAPTURE_HOLDS,
                outcomes -> outcomes.stream()
                        .map(outcome -> outcome.refusal() == RefusalCode.HOLD_CAPTURED
                                ? SettlementOutcome.ofState(SettlementOutcome.State.CAPTURED)
                                : outcome)
                        .toList());
    }

    private static void approveBankRefusals(Testbed testbed, Outcome refusal) {
        testbed.hasBank = true;
        rewriteResponses(
                testbed,
                LedgerMethods.SUBMIT_OPERATIONS,
                receipt -> Receipt.sign(
                        testbed.networkId,
                        receipt.submissionHash(),
                        receipt.decisions().stream()
                                .map(decision -> decision.outcome() == refusal
                                        ? new Decision(Outcome.APPLIED, decision.height())
                                        : decision)
                                .toList(),
                        testbed.ledgerKey));
    }

    private static void omitRedemptionsFromList(Testbed testbed) {
        testbed.hasBank = true;
        rewriteResponses(
                testbed,
                BankMethods.READ_SUPPLY_CHANGES,
                page -> new SupplyPage(
                        page.changes().stream()
                                .filter(change -> change.getSignedAmount() > 0)
                                .toList(),
                        page.nextIndex(),
                        page.firstListedHeight()));
    }

    private static void keepReturnedSpendsListed(Testbed testbed) {
        List<SignedSpend> returned = new ArrayList<>();
        testbed.simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(LedgerMethods.SUBMIT_CERTIFICATES)
                        .filter(receipt -> receipt.decisions().getFirst().outcome() == Outcome.RETURNED)
                        .ifPresent(_ -> returned.add(CertificateBundle.readSpends(new ByteReader(
                                        testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES)))
                                .getFirst())));
        rewriteResponses(
                testbed,
                ReturnMethods.TAKE_VOIDED_SPENDS,
                page -> returned.isEmpty() ? page : new VoidedSpendPage(List.of(returned.getFirst()), 1, 0, false));
    }

    private static void ignoreNamedTap(Testbed testbed) {
        wrapHandler(
                testbed,
                GatewayMethods.REVERSE_PAYMENTS,
                handler -> (caller, reversals, responder) -> handler.handle(
                        caller,
                        reversals.stream()
                                .map(named -> NamedReversal.ofCheckedSpend(named.request(), named.awaitsFinality()))
                                .toList(),
                        responder));
    }

    private static void voteWithoutMarking(Testbed testbed) {
        // A lane remembers its own reversals, so only one that another group has served depends on the marks.
        testbed.simulation.getNetwork().dropMessages(message -> message.hasMethod(LaneMethods.FORWARD_REVERSALS));
        testbed.environmentDecorator = (_, environment) -> {
            List<Handler<VoteRequest, VoteResponse>> voteHandlers = new ArrayList<>();
            Environment observed = Decorators.wrapHandler(environment, GuarantorMethods.VOTE, handler -> {
                voteHandlers.add(handler);
                return handler;
            });
            return Decorators.wrapHandler(
                    observed,
                    GuarantorMethods.MARK_REVERSED,
                    _ -> (caller, request, responder) ->
                            voteHandlers.getFirst().handle(caller, request.voteRequest(), responder));
        };
    }

    /** Guarantors take their own record of a spend for another one, and gateways get no answer to their lookups. */
    private static void nameAnotherSpendForARetry(Testbed testbed) {
        testbed.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPEND_VERDICTS)
                        && message.source().organization().equals(Testbed.ACQUIRER));
        wrapHandler(testbed, GuarantorMethods.VOTE, handler -> {
            Set<Hash> seenIds = new HashSet<>();
            return (caller, request, responder) -> {
                if (request.payments().size() != 1
                        || seenIds.add(request.payments().getFirst().id())) {
                    handler.handle(caller, request, responder);
                } else {
                    responder.respond(VoteResponse.sign(
                            testbed.networkId,
                            testbed.operatorKeys.getFirst(),
                            List.of(request.payments().getFirst().id()),
                            List.of(new VoteRefusal(0, RefusalCode.CONFLICT, Hash.ZERO)),
                            null));
                }
            };
        });
    }

    private static void decideForEverySpend(Testbed testbed) {
        wrapHandler(
                testbed,
                HomeMethods.DECIDE,
                _ -> (_, request, responder) ->
                        responder.respond(new HomeMethods.DecisionReply(request.layout(), request.entries())));
        rewriteResponses(testbed, HomeMethods.AGREE, _ -> PaymentIdEntries.NONE);
    }

    private static void hideAcquirerIdentity(Testbed testbed) {
        wrapHandler(
                testbed,
                EndorsementMethods.SUBMIT_CERTIFICATES,
                _ -> (_, endorsement, responder) -> responder.respond(Receipt.sign(
                        testbed.networkId,
                        Receipt.hashSubmission(testbed.networkId, endorsement.encode()),
                        List.of(),
                        testbed.ledgerKey)));
        wrapHandler(
                testbed,
                LedgerMethods.SUBMIT_CERTIFICATES,
                handler -> (caller, bundle, responder) ->
                        handler.handle(new Caller(null, null, caller.connectionId()), bundle, responder));
    }

    /** The ledger answers the cheater's further certificate of a claim with the first decision, and does not read it. */
    private static void ignoreFurtherCertificates(Testbed testbed) {
        Map<Hash, Decision> claimsBySpendId = new HashMap<>();
        Function<byte[], Hash> readSpendId = bundle -> CertificateBundle.CODEC
                .decode(testbed.networkId, bundle)
                .certificates()
                .getFirst()
                .id();
        testbed.simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(LedgerMethods.SUBMIT_CERTIFICATES)
                        .filter(receipt -> receipt.decisions().size() == 1
                                && receipt.decisions().getFirst().outcome() == Outcome.CLAIMED)
                        .ifPresent(receipt -> claimsBySpendId.put(
                                readSpendId.apply(message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES)),
                                receipt.decisions().getFirst())));
        wrapHandler(testbed, LedgerMethods.SUBMIT_CERTIFICATES, handler -> (caller, bundle, responder) -> {
            Decision decision;
            try {
                decision = caller.isAnonymous() ? claimsBySpendId.get(readSpendId.apply(bundle)) : null;
            } catch (DecodeException | NoSuchElementException _) {
                decision = null;
            }
            if (decision == null) {
                handler.handle(caller, bundle, responder);
            } else {
                responder.respond(Receipt.sign(
                        testbed.networkId,
                        Receipt.hashSubmission(testbed.networkId, bundle),
                        List.of(decision),
                        testbed.ledgerKey));
            }
        });
    }

    private static void hideConvictions(Testbed testbed) {
        testbed.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(WatchtowerMethods.READ_FEED)
                        && message.source().organization().equals(Testbed.ACQUIRER));
        rewriteResponses(testbed, LedgerMethods.GET_REGISTRY_DETAILS, details -> {
            Registry registry = details.registry();
            return new RegistryDetails(
                    new Registry(
                            registry.committees(),
                            registry.retiredCommitteeIds(),
                            registry.joinedOperators(),
                            List.of()),
                    details.migrations());
        });
    }

    /** A wallet then cannot recover a tap that no terminal stored. */
    private static void dropWalletSpends(Testbed testbed) {
        testbed.simulation
                .getNetwork()
                .dropMessages(message -> (message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS)
                                || message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE))
                        && message.source().host().startsWith("wallet"));
    }

    /** Answers each submission of one matching operation with a valid receipt, and discards it. */
    private static void approveWithoutEffect(Testbed testbed, Predicate<Operation> condition) {
        wrapHandler(testbed, LedgerMethods.SUBMIT_OPERATIONS, handler -> (caller, submission, responder) -> {
            List<SignedOperation> operations = decodeOperations(testbed, submission);
            if (operations.size() != 1 || !condition.test(operations.getFirst().operation())) {
                handler.handle(caller, submission, responder);
                return;
            }
            responder.respond(Receipt.sign(
                    testbed.networkId,
                    Receipt.hashSubmission(testbed.networkId, submission),
                    List.of(new Decision(Outcome.APPLIED, 1)),
                    testbed.ledgerKey));
        });
    }

    private static <Q, R> void wrapHandler(
            Testbed testbed, Method<Q, R> method, UnaryOperator<Handler<Q, R>> decorator) {
        testbed.environmentDecorator = testbed.environmentDecorator.andThen(
                environment -> Decorators.wrapHandler(environment, method, decorator));
    }

    private static <Q, R> void rewriteResponses(Testbed testbed, Method<Q, R> method, UnaryOperator<R> rewriter) {
        testbed.environmentDecorator = testbed.environmentDecorator.andThen(
                environment -> Decorators.rewriteResponses(environment, method, rewriter));
    }
}
