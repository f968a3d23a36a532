package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.gateway.SourceMutant;
import org.signonce.gateway.SourceMutant.Edit;

/**
 * Runs each of the {@link SlipScenarios} twice: the real classes must pass it, and a copy that is compiled with one slip in its source must let
 * two spends win.
 */
class SlipMutationTest {
    private static final String MEMBER = "replication/HomeMember.java";
    private static final String REPLICA = "replication/HomeReplica.java";
    private static final String ROUTER = "replication/PaymentIdRouter.java";
    private static final String SWITCH = "replication/LayoutSwitch.java";
    private static final String TABLE = "store/PaymentIdTable.java";
    private static final String STORE = "store/PaymentIdStore.java";

    @TempDir
    Path outputDirectory;

    record Slip(String description, String scenario, List<Edit> edits) {
        Slip(String description, String scenario, String file, String original, String replacement) {
            this(description, scenario, List.of(new Edit(file, original, replacement)));
        }

        @Override
        public String toString() {
            return description;
        }
    }

    static Stream<Slip> listSlips() {
        return Stream.of(listDecisionSlips(), listHandOverSlips(), listExpirySlips(), listLayoutSlips())
                .flatMap(List::stream);
    }

    private static List<Slip> listDecisionSlips() {
        return List.of(
                new Slip(
                        "the asking gateway counts the answers",
                        "memberLosesItsDiskBetweenTwoAnswers",
                        List.of(
                                new Edit(MEMBER, "membership.members().size() == 1", "assigned.getCount() > 0"),
                                new Edit(ROUTER, "boolean isFinished;", "boolean isFinished; int answerCount;"),
                                new Edit(
                                        ROUTER,
                                        "query.finish(Decision.THIS_SPEND);",
                                        "if (++query.answerCount == 2) query.finish(Decision.THIS_SPEND);"))),
                new Slip(
                        "the first value wins a merge",
                        "emptyDiskCopiesTheLoserFirst",
                        TABLE,
                        "isDisputed = presentValue != value",
                        "isDisputed = false"),
                new Slip(
                        "the member's own value wins a merge",
                        "oldDiskHoldsTheLoser",
                        TABLE,
                        "isDisputed = presentValue != value",
                        "isDisputed = position >= runStartPosition && presentValue != value"),
                new Slip(
                        "a copy omits unsynced entries",
                        "agreeingPeerLosesItsDiskBeforeTheAskersFsync",
                        List.of(
                                new Edit(STORE, "public PaymentIdTable getTable() {", """
                                        public JournalPage readSynced(JournalCursor cursor) {
                                            return log.getPendingBytes() > 0
                                                    ? new JournalPage(PaymentIdEntries.NONE, cursor, true) : table.readPage(cursor);
                                        }
                                        public PaymentIdTable getTable() {"""),
                                new Edit(REPLICA, ": store.getTable().readPage(", ": store.readSynced("))),
                new Slip(
                        "a member is ready before its fsync",
                        "secondDiskIsLostRightAfterARecovery",
                        REPLICA,
                        "store.flush(this::becomeReady)",
                        "becomeReady()"),
                new Slip(
                        "any running peer counts as a source",
                        "emptyDiskReachesOnlyThePeerThatMissedTheDecision",
                        REPLICA,
                        "allMatch(peer -> peer.isCopied)",
                        "anyMatch(peer -> peer.isCopied)"));
    }

    private static List<Slip> listHandOverSlips() {
        String boundScenario = "boundMemberRestartsAndMeetsTheThirdWithoutItsHolder";
        return List.of(
                new Slip("a member has two holders", boundScenario, REPLICA, "mayDecideWith(peer.member)", "isReady()"),
                new Slip(
                        "a member unbinds on a timeout",
                        boundScenario,
                        REPLICA,
                        "peer.isCallInFlight = false;",
                        "peer.isCallInFlight = false; if (isReady() && holder == peer.member && peer.isMissing()) holder = NO_HOLDER;"),
                new Slip(
                        "a restarted member is unbound",
                        boundScenario,
                        REPLICA,
                        "state = State.READY;",
                        "state = State.READY; holder = NO_HOLDER;"),
                new Slip(
                        "a promise applies after a copy request",
                        "promiseArrivesAfterARestart",
                        REPLICA,
                        "case RECOVER -> peer.cancellationCount++;",
                        "case RECOVER -> {}"),
                new Slip(
                        "a promise applies after a release",
                        "promiseArrivesAfterItsCancellation",
                        REPLICA,
                        "hasPromised = false;",
                        "hasPromised = false; cancellationCount--;"),
                new Slip(
                        "a relayed release ends any promise",
                        "relayedReleaseMeetsANewPromise",
                        REPLICA,
                        "note.releases().contains(new PromiseRelay.Binding(membership.ownIndex(), bindingNumber))",
                        "note.releases().stream().anyMatch(release -> release.number() != 0)"),
                new Slip(
                        "a holder releases by a note and keeps the promise",
                        "holderIsToldOnlyByNotes",
                        REPLICA,
                        "peer.forgetPromise();\n                    peer.cancelled",
                        "peer.cancelled"),
                new Slip(
                        "a stale release applies",
                        "cancellationArrivesAfterANewPromise",
                        REPLICA,
                        "bindingNumber == sentBindingNumber",
                        "true"),
                new Slip(
                        "the holder skips the merge",
                        "holderMissedTheDecision",
                        REPLICA,
                        "store.getTable().followEntries(page.entries());",
                        "if (purpose != CopyPurpose.BIND) store.getTable().followEntries(page.entries());"),
                new Slip(
                        "a holder without space for the merge keeps the promise",
                        "holderHasNoSpaceForTheDecision",
                        REPLICA,
                        "isMerged && reply.givesPromise()",
                        "reply.givesPromise()"));
    }

    private static List<Slip> listExpirySlips() {
        return List.of(
                new Slip(
                        "an agreement does not renew",
                        "retryIsDecidedLateInTheWindow",
                        TABLE,
                        "!(position >= youngPosition && isRenewing(position))",
                        "position == NOT_FOUND"),
                new Slip(
                        "a background copy does not renew",
                        "holderOnlyFollowedTheRenewal",
                        TABLE,
                        "needsRenewal = position < youngPosition",
                        "needsRenewal = false"),
                new Slip(
                        "a recovered entry does not renew at its readers",
                        "holderSawTheRenewalOnlyInARecoveredCopy",
                        TABLE,
                        "needsRenewal, RENEWING_BIT)",
                        "needsRenewal, 0)"),
                new Slip(
                        "an ID is decided although its renewal was refused",
                        "retryFindsNoSpaceForItsRenewal",
                        TABLE,
                        "value = CONTESTED;",
                        ""),
                new Slip(
                        "a superseded entry is dropped before the peers have read it",
                        "holderMissedASupersededRenewal",
                        TABLE,
                        "journal.getFirstBlockEnd() <= peerReadPosition",
                        "true"),
                new Slip(
                        "the log omits the time of an entry",
                        "groupRestartsAfterALateDecision",
                        STORE,
                        ".writeVarint(table.getTableMillis())\n                    .writeByte(ENTRIES_TAG)",
                        ".writeVarint(0).writeByte(ENTRIES_TAG)"),
                new Slip(
                        "copies age during a recovery",
                        "renewalArrivesLateInALongRecovery",
                        TABLE,
                        "        startMillis = clock.getAsLong();\n        isAging = true;",
                        "isAging = true;"));
    }

    private static List<Slip> listLayoutSlips() {
        return List.of(
                new Slip(
                        "one member of an old group suffices",
                        "firstMemberOfTheOldGroupMissedTheDecision",
                        SWITCH,
                        "members.size() / 2 + 1",
                        "1"),
                new Slip(
                        "an unsealed member counts as a source",
                        "oldGroupDoesNotLearnOfTheSeal",
                        SWITCH,
                        "reply.status().decidedSeal()",
                        "Integer.MAX_VALUE"),
                new Slip(
                        "a sealed member assigns under the old layout",
                        "oldGroupIsSealedButCannotActivate",
                        MEMBER,
                        "layout == store.getSeal()",
                        "true"),
                new Slip(
                        "a copy omits the seal",
                        "sealedMembersReturnWithUnsealedDisks",
                        REPLICA,
                        "store.raiseSeal(reply.status().seal());",
                        ""),
                new Slip(
                        "a member assigns before its merge",
                        "decisionFollowsTheBulkCopy",
                        MEMBER,
                        "layout == store.getLayout()",
                        "true"));
    }

    @ParameterizedTest
    @MethodSource("listSlips")
    void scenarioFailsOnlyWithItsSlip(Slip slip) throws Exception {
        assertThatCode(() -> SourceMutant.runScenario(SlipScenarios.class, slip.scenario))
                .doesNotThrowAnyException();

        Class<?> mutatedScenarios = new SourceMutant(outputDirectory, slip.edits).reloadClass(SlipScenarios.class);

        assertThatThrownBy(() -> SourceMutant.runScenario(mutatedScenarios, slip.scenario))
                .hasMessageContaining(HomeFixture.VIOLATION);
    }
}
