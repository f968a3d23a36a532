package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs the project outside the checkout as users do, and pays with each installation. Everything is built from a
 * clone of the checkout's git URL, so uncommitted changes are not included.
 */
class PackagingTest {
    private static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    @TempDir
    static Path root;

    private static Path clone;
    private static Path localRepository;

    @BeforeAll
    static void cloneAndBuild() throws Exception {
        clone = root.resolve("clone");
        runProcess(root, "git", "clone", "--quiet", "--depth=1", CHECKOUT.toUri(), clone);
        runProcess(root, clone.resolve("signonce"), "version");
        localRepository = linkLocalRepository();
        runMaven(clone, "--projects=distribution", "--also-make", "-Dmaven.test.skip=true", "install");
    }

    /** JUnit would print a warning for each link that it deletes. */
    @AfterAll
    static void deleteLinks() throws IOException {
        try (Stream<Path> paths = Files.walk(root, 3)) {
            for (Path link : paths.filter(Files::isSymbolicLink).toList()) {
                Files.delete(link);
            }
        }
    }

    @Test
    void cloneOfTheGitUrlPays() throws Exception {
        assertLauncherPays(clone.resolve("signonce"));
        assertOnlyBenchHasTestCode(clone.resolve("signonce"));
    }

    @Test
    void distributionArchivePays() throws Exception {
        Path installation = Files.createDirectory(root.resolve("installation"));
        try (Stream<Path> files = Files.list(clone.resolve("distribution/target"))) {
            Path archive = files.filter(file -> file.toString().endsWith(".tar.gz"))
                    .findFirst()
                    .orElseThrow();
            runProcess(installation, "tar", "--extract", "--strip-components=1", "--file", archive);
        }

        assertThat(installation.resolve("pom.xml")).doesNotExist();
        assertThat(installation.resolve("workloads/peak.json")).exists();
        assertThat(DocumentationLinksTest.findPages(installation))
                .isNotEmpty()
                .allSatisfy(DocumentationLinksTest::assertLinksResolve);
        assertLauncherPays(Files.createSymbolicLink(root.resolve("signonce"), installation.resolve("signonce")));
        assertOnlyBenchHasTestCode(installation.resolve("signonce"));
    }

    @Test
    void mavenArtifactPaysAndHasNoServerDependency() throws Exception {
        Path project = Files.move(clone.resolve("examples/java"), root.resolve("first-payment"));
        runMaven(project, "package");
        try (Stream<Path> files = Files.list(project.resolve("target/dependency"))) {
            List<String> names =
                    files.map(file -> file.getFileName().toString()).toList();
            assertThat(names)
                    .filteredOn(name -> name.startsWith("signonce-"))
                    .map(name -> name.substring(0, name.lastIndexOf('-')))
                    .containsExactlyInAnyOrder(
                            "signonce-client",
                            "signonce-rpc-client",
                            "signonce-runtime",
                            "signonce-protocol",
                            "signonce-ed25519");
            assertThat(names).noneMatch(name -> name.matches("(ratis|picocli|logback|fastutil).*"));
        }

        Path cluster = CLUSTER.getDeployment().directory();
        Path wallet = project.resolve("wallet");
        Path apiKey = project.resolve("terminal.key");
        CommandResult.runCommand("wallet", "create", "--cluster", cluster, "-w", wallet)
                .requireSuccess();
        CommandResult.runCommand("wallet", "fund", "-w", wallet, "--issue", "--amount", 1_000)
                .requireSuccess();
        CommandResult.runCommand("merchant", "api-key", "--cluster", cluster, "--terminal", 2, "--write", apiKey)
                .requireSuccess();
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        Path network = CLUSTER.getDeployment().getNetworkFile();

        assertThat(runProcess(project, java, "-jar", "target/first-payment.jar", network, wallet, apiKey, "terminal"))
                .contains("ACCEPTED", "spendable: 720");
    }

    @Test
    void npmTarballPaysRefundsAndReverses() throws Exception {
        Path sdk = clone.resolve("sdk/typescript");
        Path project = Files.createTempDirectory(root, "npm-tarball-");
        runProcess(sdk, "npm", "ci", "--prefer-offline");
        runProcess(sdk, "npm", "pack", "--pack-destination", project);
        try (Stream<Path> tarballs = Files.list(project)) {
            installNpmPackage(project, tarballs.findFirst().orElseThrow());
        }
        Path script = Files.copy(sdk.resolve("target/test/system/cluster.js"), project.resolve("cluster.mjs"));
        Path apiKey = project.resolve("merchant.key");
        CLUSTER.runCommand("merchant", "api-key", "--write", apiKey).requireSuccess();

        assertThat(runProcess(
                        project,
                        "node",
                        "--test-reporter=tap",
                        script,
                        CLUSTER.getDeployment().directory(),
                        apiKey))
                .containsPattern("# pass [1-9]")
                .contains("# fail 0");
    }

    @Test
    void npmPackageOfTheGitUrlPays() throws Exception {
        Path project = Files.createTempDirectory(root, "npm-git-");
        installNpmPackage(project, "git+" + CHECKOUT.toUri());
        Path script = Files.copy(
                clone.resolve("sdk/typescript/examples/first-payment.mjs"), project.resolve("first-payment.mjs"));
        Path apiKey = project.resolve("terminal.key");
        CLUSTER.runCommand("merchant", "api-key", "--terminal", 3, "--write", apiKey)
                .requireSuccess();

        assertThat(runProcess(project, "node", script, CLUSTER.getDeployment().directory(), apiKey, "state"))
                .contains("accepted, spendable: 720", "valid certificate: true");
    }

    private static void installNpmPackage(Path project, Object specifier) throws Exception {
        Files.writeString(project.resolve("package.json"), "{}");
        runProcess(project, "npm", "install", "--prefer-offline", "--no-audit", specifier);
    }

    private static void assertOnlyBenchHasTestCode(Path launcher) throws Exception {
        assertThat(listOwnClasses(launcher, "start"))
                .contains("guarantor/GuarantorNode.class")
                .noneMatch(name -> name.matches("(testkit|checker|bench|simulator|runtime/simulated)/.*"))
                .noneMatch(name -> name.matches(".*(Dishonest|Faulty).*"));
        assertThat(listOwnClasses(launcher, "bench"))
                .contains("testkit/adversary/DishonestGuarantorMain.class", "checker/HistoryChecker.class");
    }

    /** Returns this project's entries in the jars of the class path that the JVM of {@code command} reports. */
    private static List<String> listOwnClasses(Path launcher, String command) throws Exception {
        String settings =
                runProcess(root, "env", "SIGNONCE_JAVA_OPTS=-XshowSettings:properties", launcher, command, "--help");
        assertThat(settings)
                .as("without it, Netty warns on a host that has only loopback")
                .contains("io.netty.machineId");
        List<String> names = new ArrayList<>();
        for (MatchResult jarPath :
                Pattern.compile("/\\S+\\.jar").matcher(settings).results().toList()) {
            try (var jar = new JarFile(jarPath.group())) {
                jar.stream()
                        .map(JarEntry::getName)
                        .filter(name -> name.startsWith("org/signonce/"))
                        .forEach(name -> names.add(name.substring("org/signonce/".length())));
            }
        }
        return names;
    }

    private static void assertLauncherPays(Path launcher) throws Exception {
        Path directory = Files.createTempDirectory(root, "user-");
        runProcess(
                directory,
                launcher,
                "wallet",
                "create",
                "--cluster",
                CLUSTER.getDeployment().directory());
        runProcess(directory, launcher, "wallet", "fund", "--issue", "--amount", 1_000);

        assertThat(runProcess(directory, launcher, "wallet", "pay", "--amount", 280, "--timeout-ms", 20_000))
                .contains("Accepted 280", "720 left");
    }

    /** Returns a local Maven repository that shares the user's downloads but keeps what the test installs to itself. */
    private static Path linkLocalRepository() throws IOException {
        Path shared =
                Path.of(System.getProperty("localRepository", System.getProperty("user.home") + "/.m2/repository"));
        Path linked = root.resolve("repository");
        linkChildren(shared, linked, "org");
        linkChildren(shared.resolve("org"), linked.resolve("org"), "signonce");
        return linked;
    }

    private static void linkChildren(Path source, Path target, String excludedName) throws IOException {
        Files.createDirectories(target);
        try (Stream<Path> children = Files.list(source)) {
            for (Path child :
                    children.filter(path -> !path.endsWith(excludedName)).toList()) {
                Files.createSymbolicLink(target.resolve(child.getFileName()), child);
            }
        }
    }

    private static void runMaven(Path directory, String... arguments) throws Exception {
        List<String> command =
                new ArrayList<>(List.of("mvn", "--batch-mode", "--quiet", "-Dmaven.repo.local=" + localRepository));
        command.addAll(List.of(arguments));
        runProcess(directory, command.toArray());
    }
}
