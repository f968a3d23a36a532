package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each of the {@link SlipScenarios} twice: the real classes must pass it, and a copy that is compiled with one slip in its source must let
 * two spends win.
 */
class SlipMutationTest {
    private static final Path SOURCE_DIRECTORY = Path.of("src/main/java/org/signonce/gateway");
    private static final String MEMBER = "replication/HomeMember.java";
    private static final String REPLICA = "replication/HomeReplica.java";
    private static final String ROUTER = "replication/PaymentIdRouter.java";
    private static final String SWITCH = "replication/LayoutSwitch.java";
    private static final String TABLE = "store/PaymentIdTable.java";
    private static final String STORE = "store/PaymentIdStore.java";

    @TempDir
    Path outputDirectory;

    record Edit(String file, String original, String replacement) {}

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
                                new Edit(
                                        REPLICA,
                                        "request) {\n        JournalPage page = store.getTable().readPage(",
                                        "request) { JournalPage page = store.readSynced("))),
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
                        "promiseArrivesAfterItsRelease",
                        REPLICA,
                        "peer.hasPromised = false;",
                        "peer.hasPromised = false; peer.cancellationCount--;"),
                new Slip(
                        "a stale release applies",
                        "releaseArrivesAfterANewPromise",
                        REPLICA,
                        "bindingNumber == sentBindingNumber",
                        "true"),
                new Slip(
                        "the holder skips the merge",
                        "holderMissedTheDecision",
                        REPLICA,
                        "purpose == CopyPurpose.BIND || !store.shouldPauseCopies()",
                        "purpose != CopyPurpose.BIND"));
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
                        "needsRenewal, 0)"));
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
    void scenarioFailsOnlyWithItsSlip(Slip slip) throws IOException {
        assertThatCode(() -> runScenario(getClass().getClassLoader(), slip.scenario))
                .doesNotThrowAnyException();

        compileMutant(slip);

        assertThatThrownBy(() -> runScenario(new MutantLoader(), slip.scenario))
                .hasMessageContaining(HomeFixture.VIOLATION);
    }

    private void compileMutant(Slip slip) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", outputDirectory.toString()));
        for (Edit edit : slip.edits) {
            Path copy = outputDirectory.resolve(Path.of(edit.file).getFileName());
            String source = Files.readString(Files.exists(copy) ? copy : SOURCE_DIRECTORY.resolve(edit.file));
            assertThat(source).containsOnlyOnce(edit.original);
            Files.writeString(copy, source.replace(edit.original, edit.replacement));
            arguments.add(copy.toString());
        }
        var errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }

    private static void runScenario(ClassLoader loader, String name) throws Throwable {
        Class<?> type = loader.loadClass(SlipScenarios.class.getName());
        var constructor = type.getDeclaredConstructor();
        constructor.setAccessible(true);
        Method scenario = type.getDeclaredMethod(name);
        scenario.setAccessible(true);
        try {
            scenario.invoke(constructor.newInstance());
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    /** Defines the gateway's classes again, and takes those of the mutant from the output directory. */
    private final class MutantLoader extends ClassLoader {
        MutantLoader() {
            super(SlipMutationTest.class.getClassLoader());
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
            if (!name.startsWith("org.signonce.gateway.")) {
                return super.loadClass(name, resolves);
            }
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            String fileName = name.replace('.', '/') + ".class";
            Path mutated = outputDirectory.resolve(fileName);
            try (InputStream input =
                    Files.exists(mutated) ? Files.newInputStream(mutated) : getResourceAsStream(fileName)) {
                byte[] bytes = input.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
