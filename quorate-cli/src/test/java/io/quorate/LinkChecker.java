package io.quorate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/** Finds the references of a file whose target file or heading does not exist. */
final class LinkChecker {
    private static final Parser PARSER =
            Parser.builder().extensions(List.of(TablesExtension.create())).build();
    private static final Pattern MENTIONED_PAGE = Pattern.compile("\\b(?:docs|journal)/[\\w./-]+\\.md(?:#[\\w-]+)?");

    private record Page(List<String> destinations, List<String> anchors) {}

    private final Path root;
    private final Map<Path, Page> pages = new HashMap<>();

    LinkChecker(Path root) {
        this.root = root;
    }

    /** Returns the destinations of the broken relative links and images of a Markdown file. */
    List<String> findBrokenLinks(Path markdownFile) {
        return getPage(markdownFile).destinations().stream()
                .filter(destination -> isBroken(markdownFile, destination))
                .toList();
    }

    /** Returns the broken paths of pages that a text file mentions, which are relative to the root. */
    List<String> findBrokenMentions(Path textFile) {
        return MENTIONED_PAGE
                .matcher(readText(textFile))
                .results()
                .map(MatchResult::group)
                .filter(mention -> isBroken(root.resolve("README.md"), mention))
                .toList();
    }

    private boolean isBroken(Path baseFile, String destination) {
        URI uri = URI.create(destination);
        if (uri.isAbsolute()) {
            return false;
        }
        Path target = uri.getPath().isEmpty() ? baseFile : baseFile.resolveSibling(uri.getPath());
        return !Files.exists(target)
                || (uri.getFragment() != null && !getPage(target).anchors().contains(uri.getFragment()));
    }

    private Page getPage(Path markdownFile) {
        return pages.computeIfAbsent(markdownFile.normalize(), LinkChecker::parsePage);
    }

    private static Page parsePage(Path markdownFile) {
        Page page = new Page(new ArrayList<>(), new ArrayList<>());
        IdGenerator anchorGenerator = IdGenerator.builder().build();
        PARSER.parse(readText(markdownFile)).accept(new AbstractVisitor() {
            @Override
            public void visit(Link link) {
                page.destinations().add(link.getDestination());
                visitChildren(link);
            }

            @Override
            public void visit(Image image) {
                page.destinations().add(image.getDestination());
            }

            @Override
            public void visit(Heading heading) {
                String text = TextContentRenderer.builder().build().render(heading);
                page.anchors().add(anchorGenerator.generateId(text.strip()));
                visitChildren(heading);
            }
        });
        return page;
    }

    private static String readText(Path file) {
        try {
            // Unlike Files.readString, this accepts the binary files among the resources.
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
