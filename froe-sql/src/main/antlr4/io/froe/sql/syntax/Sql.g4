// Every decision needs bounded lookahead, so parsing takes linear time.
grammar Sql;

options { caseInsensitive = true; }

statement : EXPLAIN? query ';'? EOF ;

query
  : SELECT (ALL | DISTINCT)? selectItem (',' selectItem)* ','?
    (FROM source join*)?
    (WHERE where=expression)?
    (GROUP BY groupKeys+=expression (',' groupKeys+=expression)*)?
    (HAVING having=expression)?
    (ORDER BY orderItem (',' orderItem)*)?
    (LIMIT limit=expression (OFFSET offset=expression)?)?
  ;

selectItem : (identifier '.')? '*' | expression alias? ;
orderItem : expression (ASC | DESC)? (NULLS (FIRST | LAST))? ;
alias : AS? identifier ;
join : (',' | (CROSS | INNER | LEFT OUTER?)? JOIN) source (ON expression)? ;

source
  : identifier ('(' (namedArgument (',' namedArgument)*)? ')')? alias?             # tableSource
  | '(' query ')' alias?                                                           # subquerySource
  | UNPACK '(' (query | '(' query ')') ')' alias?                                  # unpackSource
  | UNNEST '(' expression ')' elementAlias=alias? (WITH OFFSET offsetAlias=alias?)? # unnestSource
  ;

namedArgument : identifier '=>' expression ;

expression : conjunction (OR conjunction)* ;
conjunction : negation (AND negation)* ;
negation : NOT negation | operand predicate? ;

predicate
  : operator=('=' | '!=' | '<>' | '<' | '<=' | '>' | '>=') operand
  | NOT? operator=LIKE operand
  | NOT? operator=BETWEEN operand AND operand
  | NOT? operator=IN (UNNEST '(' expression ')' | '(' expression (',' expression)* ')')
  | IS NOT? operator=(NULL | TRUE | FALSE)
  ;

operand
  : operand '[' expression ']'                                                  # subscript
  | operand '.' identifier                                                      # fieldAccess
  | operator=('-' | '+') operand                                                # unary
  | operand operator=('*' | '/' | '||') operand                                 # binary
  | operand operator=('+' | '-') operand                                        # binary
  | (INTEGER | FLOAT | STRING | BYTES | TRUE | FALSE | NULL)                    # literal
  | PARAMETER                                                                   # parameter
  | identifier STRING                                                           # typedLiteral
  | INTERVAL operand identifier                                                 # interval
  | CASE subject=expression? (WHEN expression THEN expression)+ (ELSE expression)? END # case
  | (CAST | SAFE_CAST) '(' expression AS type ')'                               # cast
  | EXTRACT '(' identifier FROM expression (AT TIME ZONE expression)? ')'       # extract
  | (ARRAY ('<' type '>')?)? '[' (expression (',' expression)*)? ']'            # array
  | STRUCT '(' structField (',' structField)* ')'                               # struct
  | identifier '(' (star='*' | DISTINCT? argument (',' argument)*)? ')'         # call
  | identifier                                                                  # name
  | '(' expression ')'                                                          # parentheses
  ;

structField : expression (AS identifier)? ;
argument : ((identifier | '(' identifier (',' identifier)? ')') '->')? expression ;
type : identifier | ARRAY '<' type '>' | STRUCT '<' typeField (',' typeField)* '>' ;
typeField : identifier? type ;
identifier : IDENTIFIER | QUOTED_IDENTIFIER | EXPLAIN | FIRST | LAST | OFFSET | TIME | ZONE ;

ALL : 'ALL' ;
AND : 'AND' ;
ARRAY : 'ARRAY' ;
AS : 'AS' ;
ASC : 'ASC' ;
AT : 'AT' ;
BETWEEN : 'BETWEEN' ;
BY : 'BY' ;
CASE : 'CASE' ;
CAST : 'CAST' ;
CROSS : 'CROSS' ;
DESC : 'DESC' ;
DISTINCT : 'DISTINCT' ;
ELSE : 'ELSE' ;
END : 'END' ;
EXPLAIN : 'EXPLAIN' ;
EXTRACT : 'EXTRACT' ;
FALSE : 'FALSE' ;
FIRST : 'FIRST' ;
FROM : 'FROM' ;
GROUP : 'GROUP' ;
HAVING : 'HAVING' ;
IN : 'IN' ;
INNER : 'INNER' ;
INTERVAL : 'INTERVAL' ;
IS : 'IS' ;
JOIN : 'JOIN' ;
LAST : 'LAST' ;
LEFT : 'LEFT' ;
LIKE : 'LIKE' ;
LIMIT : 'LIMIT' ;
NOT : 'NOT' ;
NULL : 'NULL' ;
NULLS : 'NULLS' ;
OFFSET : 'OFFSET' ;
ON : 'ON' ;
OR : 'OR' ;
ORDER : 'ORDER' ;
OUTER : 'OUTER' ;
SAFE_CAST : 'SAFE_CAST' ;
SELECT : 'SELECT' ;
STRUCT : 'STRUCT' ;
THEN : 'THEN' ;
TIME : 'TIME' ;
TRUE : 'TRUE' ;
UNNEST : 'UNNEST' ;
UNPACK : 'UNPACK' ;
WHEN : 'WHEN' ;
WHERE : 'WHERE' ;
WITH : 'WITH' ;
ZONE : 'ZONE' ;

// Reserved, so that none is parsed as an alias.
UNSUPPORTED_KEYWORD
  : 'COLLATE' | 'CREATE' | 'CUBE' | 'ESCAPE' | 'EXCEPT' | 'EXISTS' | 'FULL' | 'GROUPING' | 'IGNORE'
  | 'INTERSECT' | 'INTO' | 'NATURAL' | 'OVER' | 'QUALIFY' | 'RESPECT' | 'RIGHT' | 'ROLLUP'
  | 'TABLESAMPLE' | 'UNION' | 'USING' | 'WINDOW'
  ;

INTEGER : [0-9]+ | '0X' [0-9A-F]+ ;
FLOAT : ([0-9]+ '.' [0-9]* | '.' [0-9]+) EXPONENT? | [0-9]+ EXPONENT ;
// Otherwise 5m would be the number 5 with an alias.
MALFORMED_NUMBER : (INTEGER | FLOAT) [A-Z_] ;
STRING : 'R'? QUOTED_TEXT ;
BYTES : ('B' | 'BR' | 'RB') QUOTED_TEXT ;
PARAMETER : '@' IDENTIFIER ;
IDENTIFIER : [A-Z_] [A-Z_0-9]* ;
QUOTED_IDENTIFIER : '`' ~[`\\\r\n]+ '`' ;
COMMENT : (('--' | '#') ~[\r\n]* | '/*' COMMENT_TEXT '*'+ '/') -> skip ;
UNTERMINATED_COMMENT : '/*' COMMENT_TEXT '*'* ;
WHITESPACE : [\p{White_Space}\uFEFF]+ -> skip ;
UNEXPECTED_CHARACTER : . ;

fragment COMMENT_TEXT : (~'*' | '*'+ ~[*/])* ;
fragment EXPONENT : 'E' [+-]? [0-9]+ ;
fragment QUOTED_TEXT : '\'' (~['\\\r\n] | '\\' .)* '\'' | '"' (~["\\\r\n] | '\\' .)* '"' ;
