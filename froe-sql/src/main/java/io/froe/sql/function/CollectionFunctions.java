package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BOOL;
import static io.froe.sql.value.SqlType.BYTES;
import static io.froe.sql.value.SqlType.INT64;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import io.froe.sql.value.SqlType.Kind;
import io.froe.sql.value.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions of arrays, maps and structs. */
public final class CollectionFunctions {
  private CollectionFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    catalog.addGeneric(
        "ARRAY",
        types -> {
          SqlType type = SqlType.findCommonType(types);
          return type == null
              ? null
              : new Overload(
                  Collections.nCopies(types.size(), type),
                  SqlType.createArray(type),
                  CollectionFunctions::compileList);
        });
    addSubscript(catalog, "[]", 0, false);
    addSubscript(catalog, "[OFFSET]", 0, false);
    addSubscript(catalog, "[ORDINAL]", 1, false);
    addSubscript(catalog, "[SAFE_OFFSET]", 0, true);
    addSubscript(catalog, "[SAFE_ORDINAL]", 1, true);
    addForKind(
        catalog,
        "ARRAY_LENGTH",
        Kind.ARRAY,
        type -> Overload.createUnary(type, INT64, (List<?> array) -> (long) array.size()));
    addForKind(
        catalog,
        "ARRAY_REVERSE",
        Kind.ARRAY,
        type -> Overload.createUnary(type, type, (List<?> array) -> Lists.reverse(array)));
    addForKind(
        catalog,
        "ARRAY_FILTER",
        Kind.ARRAY,
        type ->
            new Overload(
                List.of(type, BOOL),
                type,
                (arguments, meter) -> compileIteration(arguments, meter, true)));
    catalog.addGeneric(
        "ARRAY_TRANSFORM",
        types -> {
          SqlType elementType = types.get(1).getDefaultType();
          return new Overload(
              List.of(types.get(0), elementType),
              SqlType.createArray(elementType),
              (arguments, meter) -> compileIteration(arguments, meter, false));
        });
    addForKind(
        catalog,
        "[]",
        Kind.MAP,
        type ->
            Overload.createBinary(
                type, BYTES, type.getValueType(), CollectionFunctions::findMapValue));
    addForKind(
        catalog,
        "MAP_CONTAINS_KEY",
        Kind.MAP,
        type ->
            Overload.createBinary(
                type,
                BYTES,
                BOOL,
                (List<?> map, ByteString key) -> findMapValue(map, key) != null));
    addForKind(
        catalog,
        "MAP_EMPTY",
        Kind.MAP,
        type -> Overload.createUnary(type, BOOL, (List<?> map) -> map.isEmpty()));
    addForKind(
        catalog,
        "MAP_ENTRIES",
        Kind.MAP,
        type -> Overload.createUnary(type, SqlType.createArray(type.getElementType()), map -> map));
    addForKind(catalog, "MAP_KEYS", Kind.MAP, type -> createEntryProjection(type, 0));
    addForKind(catalog, "MAP_VALUES", Kind.MAP, type -> createEntryProjection(type, 1));
  }

  public static Overload createStructConstructor(SqlType type) {
    return new Overload(
        type.fields().stream().map(SqlType.Field::type).toList(),
        type,
        CollectionFunctions::compileList);
  }

  public static Overload createFieldAccess(SqlType type, int fieldIndex) {
    return Overload.createUnary(
        type, type.getFieldType(fieldIndex), (List<?> struct) -> struct.get(fieldIndex));
  }

  static Evaluator compileList(Evaluator[] elements, QueryMeter meter) {
    return row -> {
      meter.consumeSteps(elements.length);
      List<Object> values = new ArrayList<>(elements.length);
      for (Evaluator element : elements) {
        values.add(element.evaluateRow(row));
      }
      return values;
    };
  }

  private static void addForKind(
      FunctionCatalog catalog, String name, Kind kind, Function<SqlType, Overload> factory) {
    catalog.addGeneric(
        name, types -> types.get(0).kind() == kind ? factory.apply(types.get(0)) : null);
  }

  private static void addSubscript(
      FunctionCatalog catalog, String name, int firstIndex, boolean isSafe) {
    addForKind(
        catalog,
        name,
        Kind.ARRAY,
        type ->
            Overload.createBinary(
                type,
                INT64,
                type.getElementType(),
                (List<?> array, Long index) -> {
                  if (index >= firstIndex && index - firstIndex < array.size()) {
                    return array.get((int) (index - firstIndex));
                  }
                  if (isSafe) {
                    return null;
                  }
                  throw QueryException.createEvaluationError(
                      "index=" + index + " is outside an array of length=" + array.size());
                }));
  }

  private static Overload createEntryProjection(SqlType mapType, int fieldIndex) {
    return Overload.createUnary(
        mapType,
        SqlType.createArray(mapType.getElementType().getFieldType(fieldIndex)),
        (List<?> map) -> map.stream().map(entry -> ((List<?>) entry).get(fieldIndex)).toList());
  }

  private static Evaluator compileIteration(
      Evaluator[] arguments, QueryMeter meter, boolean isFilter) {
    Evaluator.Closure lambda = (Evaluator.Closure) arguments[1];
    return row -> {
      if (!(arguments[0].evaluateRow(row) instanceof List<?> array)) {
        return null;
      }
      List<Object> results = new ArrayList<>();
      for (int index = 0; index < array.size(); index++) {
        meter.consumeSteps(1);
        long temporaryBytes = meter.getTemporaryBytes();
        Object element = array.get(index);
        Object result = lambda.evaluateElement(row, element, index);
        if (isFilter) {
          meter.resetTemporaryBytes(temporaryBytes);
        }
        if (!isFilter || Objects.equals(result, true)) {
          meter.allocateBytes(QueryMeter.estimateShallowBytes(element));
          results.add(isFilter ? element : result);
        }
      }
      return results;
    };
  }

  private static @Nullable Object findMapValue(List<?> map, ByteString key) {
    int index =
        Collections.<Object>binarySearch(
            map,
            key,
            (entry, target) -> ValueOrder.compareValues(((List<?>) entry).get(0), target));
    return index < 0 ? null : ((List<?>) map.get(index)).get(1);
  }
}
