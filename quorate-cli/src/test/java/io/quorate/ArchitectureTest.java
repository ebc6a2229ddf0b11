package io.quorate;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Enforces the package table in docs/architecture.md. */
class ArchitectureTest {
    private static final List<String> SHARED_PACKAGES = List.of("platform", "base");

    private static final Map<String, List<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            entry("platform", List.of()),
            entry("base", List.of()),
            entry("replication", List.of()),
            entry("log", List.of("replication")),
            entry("schema", List.of()),
            entry("language", List.of("schema")),
            entry("store", List.of("schema")),
            entry("commit", List.of("store", "schema")),
            entry("migration", List.of("store", "schema")),
            entry("transaction", List.of("commit", "store", "language", "schema")),
            entry("sql", List.of("transaction", "commit", "store", "language", "schema")),
            entry("mysql", List.of("schema")),
            entry("cluster", List.of()),
            entry("router", List.of("cluster", "mysql", "schema")),
            entry("coordinator", List.of("cluster", "mysql", "schema")),
            entry("importer", List.of("cluster", "sql", "transaction", "commit", "store", "language", "schema")),
            entry(
                    "node",
                    List.of(
                            "replication",
                            "log",
                            "schema",
                            "language",
                            "store",
                            "commit",
                            "migration",
                            "transaction",
                            "sql",
                            "mysql",
                            "cluster",
                            "importer")),
            entry("workload", List.of("cluster")));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
            .importPackages("io.quorate");

    static Stream<String> listRestrictedPackages() {
        return ALLOWED_DEPENDENCIES.keySet().stream().sorted();
    }

    private static Stream<String> listPackages() {
        return Stream.concat(listRestrictedPackages(), Stream.of("cli"));
    }

    private static String[] toPatterns(Stream<String> packageNames) {
        return packageNames.map(name -> "io.quorate." + name + "..").toArray(String[]::new);
    }

    @ParameterizedTest
    @MethodSource("listRestrictedPackages")
    void dependsOnlyOnAllowedPackages(String packageName) {
        List<String> allowed = ALLOWED_DEPENDENCIES.get(packageName);
        Stream<String> forbidden = listPackages()
                .filter(name ->
                        !name.equals(packageName) && !SHARED_PACKAGES.contains(name) && !allowed.contains(name));
        noClasses()
                .that()
                .resideInAnyPackage(toPatterns(Stream.of(packageName)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(toPatterns(forbidden))
                .check(CLASSES);
    }

    @Test
    void hasNoCycleAmongPackages() {
        slices().matching("io.quorate.(**)")
                .should()
                .beFreeOfCycles()
                // The one exception: a definition holds and encodes default values, whose codecs need its types.
                .ignoreDependency(resideInAPackage("io.quorate.schema"), resideInAPackage("io.quorate.schema.*"))
                .check(CLASSES);
    }

    @Test
    void listsEveryPackage() {
        classes()
                .that()
                .doNotHaveSimpleName("package-info")
                .should()
                .resideInAnyPackage(toPatterns(listPackages()))
                .check(CLASSES);
    }

    @Test
    void keepsReplicationFreeOfIoThreadsAndClocks() {
        noClasses()
                .that()
                .resideInAPackage("io.quorate.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.util.concurrent..",
                        "io.netty..",
                        "io.quorate.platform..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .orShould()
                .dependOnClassesThat(resideInAPackage("io.quorate.base..").and(not(simpleName("Majority"))))
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void usesRocksDbOnlyInStore() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.quorate.store..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void marksEveryPackageForNullness() {
        Stream<String> unmarkedPackages = CLASSES.stream()
                .map(JavaClass::getPackage)
                .distinct()
                .filter(javaPackage -> !javaPackage.isAnnotatedWith(NullMarked.class))
                .map(JavaPackage::getName);
        assertThat(unmarkedPackages).isEmpty();
    }
}
