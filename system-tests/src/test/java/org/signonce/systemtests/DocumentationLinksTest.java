package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the relative links of the top-level pages and of those under {@code docs} and {@code journal}. */
class DocumentationLinksTest {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.+)$", Pattern.MULTILINE);
    private static final Pattern CODE_BLOCK = Pattern.compile("```.*?```", Pattern.DOTALL);

    static List<Path> listPages() throws IOException {
        return findPages(Path.of(".."));
    }

    /** {@code root} is a checkout or an extracted release archive. */
    static List<Path> findPages(Path root) throws IOException {
        try (Stream<Path> topLevel = Files.list(root);
                Stream<Path> docs = Files.walk(root.resolve("docs"));
                Stream<Path> journal = Files.walk(root.resolve("journal"))) {
            return Stream.concat(topLevel, Stream.concat(docs, journal))
                    .filter(file -> file.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listPages")
    void everyLinkNamesAnExistingFileAndHeading(Path page) throws IOException {
        assertLinksResolve(page);
    }

    static void assertLinksResolve(Path page) throws IOException {
        for (String link : findMatches(RELATIVE_LINK, page)) {
            String[] pathAndAnchor = link.split("#", 2);
            Path target = pathAndAnchor[0].isEmpty() ? page : page.resolveSibling(pathAndAnchor[0]);
            assertThat(target).as("link %s in %s", link, page).exists();
            if (pathAndAnchor.length == 2) {
                assertThat(findMatches(HEADING, target))
                        .as("link %s in %s", link, page)
                        .map(DocumentationLinksTest::toAnchor)
                        .contains(pathAndAnchor[1]);
            }
        }
    }

    @Test
    void everyTestThatTheGuaranteesNameExists() throws IOException {
        List<String> fileNames = new ArrayList<>();
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(Path.of(".."), module -> Files.isDirectory(module.resolve("src/test")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src/test"))) {
                    files.forEach(file -> fileNames.add(file.getFileName().toString()));
                }
            }
        }
        assertThat(findMatches(Pattern.compile("`(\\w+Test)`"), Path.of("..", "docs", "guarantees.md")))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(fileNames).contains(name + ".java"));
    }

    @Test
    void journalIndexLinksEveryEntry() throws IOException {
        Path index = Path.of("..", "journal", "README.md");
        List<Path> linkedPages = findMatches(RELATIVE_LINK, index).stream()
                .map(index::resolveSibling)
                .toList();

        assertThat(listPages())
                .filteredOn(page -> page.startsWith(index.getParent()) && !page.equals(index))
                .isNotEmpty()
                .isSubsetOf(linkedPages);
    }

    private static List<String> findMatches(Pattern pattern, Path page) throws IOException {
        String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
        return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
    }

    /** Returns the anchor that GitHub derives from {@code heading}. */
    private static String toAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
    }
}
