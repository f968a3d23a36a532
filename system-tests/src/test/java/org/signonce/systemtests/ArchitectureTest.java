package org.signonce.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.GeneralCodingRules.NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.Invoice;
import org.signonce.ed25519.VariableTimeSigner;
import org.signonce.protocol.crypto.NetworkId;

/** The dependency direction between modules, and the rules that keep servers deterministic. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("org.signonce");
    private static final DescribedPredicate<JavaClass> SERVERS = selectModules("guarantor ledger watchtower gateway");
    private static final String RATIS_ADAPTER = "org.signonce.guarantor.control.ratis..";

    /** No server may depend on testkit, which holds all dishonest behavior, and the checker shares no code at all. */
    @ParameterizedTest
    @CsvSource({
        "ed25519, ed25519",
        "protocol, ed25519 protocol",
        "runtime, ed25519 protocol runtime",
        "client, ed25519 protocol runtime client",
        "guarantor, ed25519 protocol runtime client guarantor",
        "ledger, ed25519 protocol runtime client ledger",
        "watchtower, ed25519 protocol runtime client watchtower",
        "gateway, ed25519 protocol runtime client gateway",
        "cluster, ed25519 protocol runtime client guarantor ledger watchtower gateway cluster",
        "checker, checker",
        "testkit, ed25519 protocol runtime client guarantor ledger watchtower gateway cluster checker testkit"
    })
    void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
        noClasses()
                .that(selectModules(module))
                .should()
                .dependOnClassesThat(resideInAnyPackage("org.signonce..").and(not(selectModules(allowedModules))))
                .check(CLASSES);
    }

    /** The two exceptions are names that released programs import, so neither class can move. */
    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.signonce.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage("org.signonce.client.*"), equivalentTo(Invoice.class))
                .ignoreDependency(resideInAPackage("org.signonce.protocol.codec"), equivalentTo(NetworkId.class))
                .check(CLASSES);
    }

    @Test
    void noTwoSourceFilesHaveOneName() throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(Path.of(".."), module -> Files.isDirectory(module.resolve("src")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src"))) {
                    files.map(file -> file.getFileName().toString())
                            .filter(name -> name.endsWith(".java"))
                            .forEach(names::add);
                }
            }
        }
        assertThat(names).contains("ArchitectureTest.java").doesNotHaveDuplicates();
    }

    @Test
    void protocolDoesNoInputOrOutput() {
        noClasses()
                .that(selectModules("protocol"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "io.netty..")
                .check(CLASSES);
    }

    @Test
    void serversTakeClocksThreadsAndFilesFromTheirEnvironment() {
        noClasses()
                .that(SERVERS)
                .and()
                .resideOutsideOfPackages(RATIS_ADAPTER, "org.signonce.gateway.http..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "io.netty..", "org.signonce.runtime.production..")
                .check(CLASSES);
    }

    @Test
    void onlyTheAdapterDependsOnRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage(RATIS_ADAPTER)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(CLASSES);
    }

    @Test
    void onlyTheLoadGeneratorSignsInVariableTime() {
        noClasses()
                .that()
                .resideOutsideOfPackages("org.signonce.ed25519", "org.signonce.testkit.load")
                .should()
                .dependOnClassesThat(equivalentTo(VariableTimeSigner.class))
                .check(CLASSES);
    }

    @Test
    void serversLogInsteadOfPrinting() {
        NO_CLASSES_SHOULD_ACCESS_STANDARD_STREAMS.check(CLASSES.that(SERVERS));
    }

    private static DescribedPredicate<JavaClass> selectModules(String modules) {
        return resideInAnyPackage(Arrays.stream(modules.split(" "))
                .map(module -> "org.signonce." + module + "..")
                .toArray(String[]::new));
    }
}
