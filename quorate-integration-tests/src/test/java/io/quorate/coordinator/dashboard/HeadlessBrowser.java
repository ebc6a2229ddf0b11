package io.quorate.coordinator.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.cluster.admin.Json;
import io.quorate.testing.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Headless Chromium, driven through the WebDriver protocol. */
final class HeadlessBrowser implements AutoCloseable {
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Process driver;
    private final String sessionUrl;

    HeadlessBrowser(Path driverExecutable, Path profileDirectory) throws IOException, InterruptedException {
        driver = new ProcessBuilder(driverExecutable.toString(), "--port=0")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            String port = driver.inputReader(UTF_8)
                    .lines()
                    .filter(line -> line.contains("started successfully"))
                    .findFirst()
                    .orElseThrow()
                    .replaceAll("\\D", "");
            List<String> arguments = new ArrayList<>(List.of(
                    "--headless",
                    "--disable-gpu",
                    "--window-size=1500,1300",
                    "--disable-background-networking",
                    "--disable-component-update",
                    "--user-data-dir=" + profileDirectory));
            if (System.getProperty("user.name").equals("root")) {
                arguments.add("--no-sandbox");
            }
            String url = "http://127.0.0.1:" + port + "/session";
            Object capabilities = Map.of("alwaysMatch", Map.of("goog:chromeOptions", Map.of("args", arguments)));
            sessionUrl = url + "/"
                    + sendCommand(url, Map.of("capabilities", capabilities))
                            .get("sessionId")
                            .asString();
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    static Optional<Path> findDriver() {
        return Pattern.compile(":")
                .splitAsStream(System.getenv("PATH"))
                .map(directory -> Path.of(directory, "chromedriver"))
                .filter(Files::isExecutable)
                .findFirst();
    }

    void openPage(String url) throws IOException, InterruptedException {
        sendCommand(sessionUrl + "/url", Map.of("url", url));
    }

    /** Returns the rendered text of the first element that matches {@code selector}, or an empty string. */
    String readText(String selector) throws IOException, InterruptedException {
        return executeScript("return document.querySelector(arguments[0])?.innerText ?? ''", selector)
                .asString();
    }

    void waitForText(String selector, String expected) {
        Polling.waitUntil(
                selector + " shows '" + expected + "'", () -> readText(selector).contains(expected));
    }

    void saveScreenshot(Path file) throws IOException, InterruptedException {
        JsonNode image = sendCommand(
                sessionUrl + "/goog/cdp/execute", Map.of("cmd", "Page.captureScreenshot", "params", Map.of()));
        Files.write(file, Base64.getDecoder().decode(image.get("data").asString()));
    }

    int countElements(String selector) throws IOException, InterruptedException {
        return executeScript("return document.querySelectorAll(arguments[0]).length", selector)
                .asInt();
    }

    void clickElement(String selector) throws IOException, InterruptedException {
        executeScript("document.querySelector(arguments[0]).click()", selector);
    }

    @Override
    public void close() {
        List<ProcessHandle> processes = Stream.concat(driver.descendants(), Stream.of(driver.toHandle()))
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        driver.onExit().join();
        client.close();
    }

    JsonNode executeScript(String script, String argument) throws IOException, InterruptedException {
        return sendCommand(sessionUrl + "/execute/sync", Map.of("script", script, "args", List.of(argument)));
    }

    private JsonNode sendCommand(String url, Object body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .POST(HttpRequest.BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException("WebDriver command " + url + " failed: " + response.body());
        }
        return Json.MAPPER.readTree(response.body()).get("value");
    }
}
