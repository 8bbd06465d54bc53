package io.froe.bench.load;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import picocli.CommandLine.Option;

/** Selects how a benchmark prints its result. Progress goes to standard error. */
public final class OutputOptions {
  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean isJson;

  public Progress createProgress() {
    return new Progress(System.err);
  }

  public void printResult(Object result, String text) {
    System.out.println(isJson ? createGson().toJson(result) : text);
  }

  /** Returns the converter between results and their JSON. */
  public static Gson createGson() {
    return new GsonBuilder()
        .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
        .serializeNulls()
        .create();
  }
}
